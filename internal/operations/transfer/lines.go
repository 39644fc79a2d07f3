package transfer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxLineBytes admits a value and a key of the largest size in which every byte is a six-byte escape.
const maxLineBytes = 6*(protocol.MaxValueBytes+protocol.MaxKeyBytes) + 1024

// line is one object of a JSON Lines file.
type line struct {
	// FormatVersion may be omitted; it is then 1. An export states it on its first line.
	FormatVersion uint64  `json:"format_version,omitzero"`
	Key           string  `json:"key"`
	Value         *string `json:"value,omitzero"`
	ValueBase64   *[]byte `json:"value_base64,omitzero"`
}

// lineOptions are strict because a key or value must never be altered: unlike
// encoding/json, this decoder refuses invalid UTF-8, lone surrogates and repeated names.
var lineOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true))

func (s *Source) openLines() error {
	file, err := os.Open(s.options.Path)
	if err != nil {
		return err
	}
	s.close = file.Close
	s.walk = func(visit func(item) error) error {
		return walkLines(io.NewSectionReader(file, 0, math.MaxInt64), visit)
	}
	return nil
}

func walkLines(input io.Reader, visit func(item) error) error {
	scanner := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(make([]byte, 1<<16), maxLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		// Concatenated files have a byte-order mark before each part.
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		key, value, problem := parseLine(text)
		next := item{key: key, lineNumber: lineNumber, valueBytes: int64(len(value)), problem: problem}
		next.readValue = func() ([]byte, error) { return value, nil }
		if err := visit(next); err != nil {
			return err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return visit(item{lineNumber: lineNumber, problem: fmt.Errorf("line exceeds the limit of %d bytes", maxLineBytes)})
	}
	return scanner.Err()
}

func parseLine(text []byte) (key string, value []byte, err error) {
	var parsed line
	switch err := json.Unmarshal(text, &parsed, lineOptions); {
	case parsed.FormatVersion > protocol.FormatVersion:
		return "", nil, protocol.CheckFormatVersion(parsed.FormatVersion)
	case err != nil:
		return "", nil, fmt.Errorf(`expected one object with the strings "key" and "value" or "value_base64": %w`, err)
	case parsed.Key == "":
		return "", nil, errors.New(`"key" is missing or empty`)
	case (parsed.Value == nil) == (parsed.ValueBase64 == nil):
		return "", nil, fmt.Errorf(`key %q needs exactly one of "value" and "value_base64"`, parsed.Key)
	case parsed.Value != nil:
		return parsed.Key, []byte(*parsed.Value), nil
	}
	return parsed.Key, *parsed.ValueBase64, nil
}

// exportLines writes a file that appears complete or not at all.
func exportLines(ctx context.Context, options ExportOptions, visitStore storeVisitor) (manifest *Manifest, err error) {
	if _, err := os.Lstat(options.Path); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("output file %s: %w", options.Path, cmp.Or(err, fs.ErrExist))
	}
	err = durable.StreamFile(options.Path, 0o644, func(file *os.File) error {
		stagingDirectory := file.Name() + ".staging"
		err := visitStore(stagingDirectory, func(store *directory.Store, log protocol.Hash) error {
			manifest = newManifest(store, log)
			return writeLines(ctx, file, store, manifest, options.OnWrite)
		})
		return errors.Join(err, os.RemoveAll(stagingDirectory))
	})
	if err != nil {
		return nil, err
	}
	return manifest, nil
}

// writeLines writes the live keys and counts them in manifest.
func writeLines(ctx context.Context, output io.Writer, store *directory.Store, manifest *Manifest, onWrite func(int64, int64)) error {
	var buffer bytes.Buffer
	var recordCount int64
	encoder := jsontext.NewEncoder(&buffer) // It ends each object with a newline.
	return store.VisitRecords(true, func(page *protocol.RecordsResponse) error {
		for index := range page.Records {
			record := &page.Records[index]
			if record.Write.Tombstone {
				continue
			}
			next := line{Key: record.Write.Key}
			if manifest.KeyCount == 0 {
				next.FormatVersion = protocol.FormatVersion
			}
			if utf8.Valid(record.Value) {
				next.Value = new(string(record.Value))
			} else {
				next.ValueBase64 = new([]byte(record.Value))
			}
			if err := json.MarshalEncode(encoder, &next); err != nil {
				return err
			}
			manifest.KeyCount, manifest.ValueBytes = manifest.KeyCount+1, manifest.ValueBytes+int64(len(record.Value))
		}
		recordCount += int64(len(page.Records))
		onWrite(recordCount, int64(store.GetStatus().KeyCount))
		_, err := buffer.WriteTo(output)
		return cmp.Or(err, ctx.Err())
	})
}
