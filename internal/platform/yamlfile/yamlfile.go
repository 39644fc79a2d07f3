// Package yamlfile decodes the YAML files that people edit, all by the same rules.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/goccy/go-yaml"

	"github.com/tallyrod/tallyrod/protocol"
)

// Decode fills target from content, which may have a byte-order mark and CRLF
// line ends. An unknown or duplicate field is an error that names it, and so is
// a second document. A field that content omits keeps its value, but an empty
// document or section resets its target to zero. The field format_version may be
// omitted. It is checked first, because another version may have other fields.
func Decode(content []byte, target any) (err error) {
	// goccy/go-yaml v1.19.2 dereferences nil when a tagged scalar stands for a list.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the YAML decoder failed, probably at a tag (!): %v", cause)
		}
	}()
	content = bytes.ReplaceAll(bytes.TrimPrefix(content, []byte("\uFEFF")), []byte("\r\n"), []byte("\n"))
	if err := checkLimits(content); err != nil {
		return err
	}
	var header struct {
		FormatVersion *uint64 `yaml:"format_version"`
	}
	if yaml.Unmarshal(content, &header) == nil && header.FormatVersion != nil {
		if err := protocol.CheckFormatVersion(*header.FormatVersion); err != nil {
			return err
		}
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content), yaml.Strict())
	if err := decoder.Decode(target); err != nil && !errors.Is(err, io.EOF) {
		return errors.New(yaml.FormatError(err, false, false))
	}
	if err := decoder.Decode(new(any)); !errors.Is(err, io.EOF) {
		return errors.New("more than one YAML document")
	}
	return nil
}
