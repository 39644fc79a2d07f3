package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyrod/tallyrod/protocol"
)

// maxLineBytes admits a value and a key of the largest size in which every byte is a six-byte escape.
const maxLineBytes = 6*(protocol.MaxValueBytes+protocol.MaxKeyBytes) + 1024

// line is one object of a JSON Lines input.
type line struct {
	Key         string  `json:"key"`
	Value       *string `json:"value"`
	ValueBase64 *[]byte `json:"value_base64"`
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
