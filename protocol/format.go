package protocol

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

const byteOrderMark = "\ufeff"

// CheckFormatVersion refuses a format_version field that is not FormatVersion.
func CheckFormatVersion(version uint64) error {
	if version != FormatVersion {
		return fmt.Errorf("format_version is %d; this release reads version %d", version, FormatVersion)
	}
	return nil
}

// WithVersion returns the layout of FormatVersion followed by message.
func WithVersion(message wire.Message) wire.Message {
	return Layout(func(c *wire.Codec) {
		c.Version(FormatVersion)
		message.Code(c)
	})
}

// DecodeJSON decodes one JSON document, with or without a byte-order mark, and rejects unknown fields.
func DecodeJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte(byteOrderMark))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); errors.Is(err, io.EOF) {
		return errors.New("the JSON document is empty")
	} else if err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("unexpected data after the JSON document at offset %d", decoder.InputOffset())
	}
	return nil
}

// DecodeVersionedJSON is DecodeJSON for a document with a format_version field.
// It checks that field first, because another version may have other fields.
func DecodeVersionedJSON(data []byte, value any) error {
	var header struct {
		FormatVersion uint64 `json:"format_version"`
	}
	if json.Unmarshal(bytes.TrimPrefix(data, []byte(byteOrderMark)), &header) == nil {
		if err := CheckFormatVersion(header.FormatVersion); err != nil {
			return err
		}
	}
	return DecodeJSON(data, value) // it fails wherever the header did, and explains why
}
