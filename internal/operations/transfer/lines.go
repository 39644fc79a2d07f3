package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyrod/tallyrod/protocol"
)

// maxLineBytes admits a value and a key of the largest size in which every byte is a six-byte escape.
const maxLineBytes = 6*(protocol.MaxValueBytes+protocol.MaxKeyBytes) + 1024

// line is one object of a JSON Lines file.
type line struct {
	// FormatVersion may be omitted. An export states it on its first line.
	FormatVersion uint64 `json:"format_version,omitzero"`
	// Export is all that the first line of an export has besides.
	Export *Manifest `json:"export,omitzero"`
	Key    string    `json:"key,omitzero"`
	// Only an export has Version, and with it either Deleted or ValueHash.
	Version     uint64        `json:"version,omitzero"`
	Deleted     bool          `json:"deleted,omitzero"`
	ValueHash   protocol.Hash `json:"value_hash,omitzero"`
	Value       *string       `json:"value,omitzero"`
	ValueBase64 *[]byte       `json:"value_base64,omitzero"`
}

func (l *line) getRecord() record { return record{l.Version, l.ValueHash, l.Deleted} }

// lineOptions are strict because a key or value must never be altered: unlike
// encoding/json, this decoder refuses invalid UTF-8, lone surrogates and repeated names.
var lineOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true))

func (s *Source) openLines() error {
	file, err := os.Open(s.options.Path)
	if err != nil {
		return err
	}
	s.close = file.Close
	s.walk = func(visit func(item) error) (bool, error) {
		return walkLines(io.NewSectionReader(file, 0, math.MaxInt64), &s.filter, visit)
	}
	var marks unversionedMarks
	_ = scanLines(io.NewSectionReader(file, 0, math.MaxInt64), func(_ int, parsed *line, _ error) error { // The walk reports every problem.
		if parsed.Export != nil {
			s.ExportedLog, s.ExportedHead, s.OmittedCount = parsed.Export.Log, parsed.Export.Head, parsed.Export.OmittedCount
		}
		if marks.addLine(parsed); marks.hasOtherLayout {
			return io.EOF
		}
		return nil
	})
	if !marks.hasOtherLayout {
		s.unversionedLineCount = marks.lineCount
	}
	return nil
}

// scanLines passes each line that is not blank to visit, or the reason why it cannot be decoded.
func scanLines(input io.Reader, visit func(lineNumber int, parsed *line, problem error) error) error {
	buffered := bufio.NewReader(input)
	mark, _ := buffered.Peek(2) // The scanner repeats a failed read.
	isUTF16 := string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
	scanner := bufio.NewScanner(transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(make([]byte, 1<<16), maxLineBytes)
	scanner.Split(newLineSplitter())
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		// Concatenated files have a byte-order mark before each part.
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		parsed, problem := parseLine(text)
		if isUTF16 && bytes.Contains(text, []byte("\ufffd")) { // The decoder substitutes it silently.
			parsed, problem = new(line), errors.New(`it has invalid UTF-16 or U+FFFD; write an intended U+FFFD as \ufffd`)
		}
		if err := visit(lineNumber, parsed, problem); err != nil {
			return err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return visit(lineNumber, new(line), fmt.Errorf("line exceeds the limit of %d bytes", maxLineBytes))
	}
	return scanner.Err()
}

// newLineSplitter returns bufio.ScanLines, except that it does not search the start of a long line again after each read.
func newLineSplitter() bufio.SplitFunc {
	var searchedCount int
	return func(data []byte, isAtEOF bool) (int, []byte, error) {
		if !isAtEOF && bytes.IndexByte(data[searchedCount:], '\n') < 0 {
			searchedCount = len(data)
			return 0, nil, nil
		}
		searchedCount = 0
		return bufio.ScanLines(data, isAtEOF)
	}
}

func parseLine(text []byte) (*line, error) {
	parsed := new(line)
	err := json.Unmarshal(text, parsed, lineOptions)
	if versionErr := checkFormatVersion(parsed.FormatVersion); versionErr != nil {
		return new(line), versionErr
	} else if err != nil {
		return new(line), fmt.Errorf(`expected one object with the strings "key" and "value" or "value_base64": %w`, err)
	}
	return parsed, nil
}

func (l *line) getValue(hasManifest bool) ([]byte, error) {
	switch {
	case l.Export != nil:
		return nil, errors.New(`"export" belongs on the first line; import each export by itself`)
	case l.Key == "":
		return nil, errors.New(`"key" is missing or empty`)
	case !hasManifest && l.getRecord() != record{}:
		return nil, errors.New(`only an export has "version", "deleted" and "value_hash", and its first line, the manifest, is missing`)
	case hasManifest && l.Version == 0:
		return nil, fmt.Errorf(`key %q has no "version", so it is no part of the export`, l.Key)
	case l.Deleted && l.Value == nil && l.ValueBase64 == nil:
		return nil, nil
	case l.Deleted || (l.Value == nil) == (l.ValueBase64 == nil):
		return nil, fmt.Errorf(`key %q needs exactly one of "value" and "value_base64", or neither if it is deleted`, l.Key)
	case l.Value != nil:
		return []byte(*l.Value), nil
	}
	return *l.ValueBase64, nil
}

// unversionedMarks recognizes an export of format version 1, which has no manifest: by a publisher's
// registration, or by the format version on the first line alone and keys in the order of their hashes.
type unversionedMarks struct {
	lineCount                       int
	lastKeyHash                     protocol.Hash
	hasRegistration, hasOtherLayout bool
}

func (m *unversionedMarks) addLine(parsed *line) {
	m.lineCount++
	m.hasRegistration = m.hasRegistration || strings.HasPrefix(parsed.Key, protocol.RegistrationPrefix)
	if !m.hasOtherLayout {
		keyHash := protocol.HashKey(parsed.Key)
		m.hasOtherLayout = (parsed.FormatVersion == unversionedFormat) != (m.lineCount == 1) || bytes.Compare(keyHash[:], m.lastKeyHash[:]) < 0
		m.lastKeyHash = keyHash
	}
}

func walkLines(input io.Reader, filter *filter, visit func(item) error) (isExport bool, err error) {
	var manifest *Manifest
	var totals Totals
	var marks unversionedMarks
	err = scanLines(input, func(lineNumber int, parsed *line, problem error) error {
		if marks.addLine(parsed); marks.lineCount == 1 && parsed.Export != nil {
			manifest = parsed.Export
			return nil
		}
		var value []byte
		if problem == nil {
			value, problem = parsed.getValue(manifest != nil)
		}
		if manifest != nil {
			totals.addRecord(parsed.Key, parsed.getRecord())
		}
		if problem == nil && filter.isExcluded(parsed.Key) {
			return nil
		}
		return visit(item{
			key: parsed.Key, record: parsed.getRecord(), lineNumber: lineNumber, valueBytes: int64(len(value)), problem: problem,
			read: func() ([]byte, error) { return value, nil }, mayBeSecret: manifest == nil && !filter.isAllowed(parsed.Key),
		})
	})
	switch {
	case err != nil:
	case marks.lineCount == 0:
		err = visit(item{problem: errors.New("the file is empty")})
	case manifest != nil:
		if problem := manifest.checkRecords(totals); problem != nil {
			err = visit(item{problem: problem})
		}
	}
	return manifest != nil || marks.hasRegistration || !marks.hasOtherLayout, err
}
