package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/tallyrod/tallyrod/protocol"
)

// formatKeyLine returns the line that parseKeyLine reads as key. Whoever can write chooses the names, so none may read or display as another.
func formatKeyLine(key string) string {
	isUnsafe := func(character rune) bool {
		return unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
	}
	if strings.HasPrefix(key, `"`) || strings.TrimSpace(key) != key || strings.Contains(key, byteOrderMark) || strings.ContainsFunc(key, isUnsafe) {
		return strconv.Quote(key)
	}
	return key
}

func parseKeyLine(line string) (key string, err error) {
	switch key = line; {
	case strings.TrimSpace(line) != line:
		return "", fmt.Errorf("%q starts or ends with white space; remove it, or write the key in quotes as shown here", line)
	case strings.HasPrefix(line, byteOrderMark):
		return "", fmt.Errorf("%q starts with U+FEFF; remove it if it is a byte-order mark, or else write the key in quotes as shown here", line)
	case strings.HasPrefix(line, `"`):
		if key, err = strconv.Unquote(line); err != nil {
			return "", fmt.Errorf("the line starts with a quotation mark, but is no quoted key; if the mark is part of the key, write %q", line)
		}
	}
	return key, protocol.ValidateKey(key)
}

// readKeyList returns the distinct keys of input, which has one on each line that is not blank.
func readKeyList(input io.Reader) (keys []string, err error) {
	text, err := readListText(input)
	if err != nil {
		return nil, err
	}
	lineNumber := 0
	for line := range strings.SplitSeq(text, "\n") {
		if lineNumber++; strings.TrimSpace(line) == "" {
			continue
		}
		key, err := parseKeyLine(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errors.New("file has no keys")
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}
