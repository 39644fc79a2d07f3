// Package yamlfile decodes the YAML files that people edit, all by the same rules.
package yamlfile

import (
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyrod/tallyrod/protocol"
)

// Decode fills target from content, which is UTF-8, or UTF-16 with a byte-order mark, and may
// have CRLF line ends. A string keeps its exact text. An unknown or duplicate field or an invalid
// value is an error that names it, and so is a second document. A field that content omits keeps
// its value, but an empty section resets its target to zero. The field format_version may be
// omitted. It is checked first, because another version may have other fields.
func Decode(content []byte, target any) error {
	text, err := decodeText(content)
	if err != nil {
		return err
	}
	body, err := parseDocument(text)
	if body == nil {
		return err
	}
	var header struct {
		FormatVersion *uint64 `yaml:"format_version"`
	}
	// Without a target type, this only expands aliases and refuses tags.
	resolver := scalarResolver{anchors: map[string]ast.Node{}}
	if body, err = resolver.resolveNode(body, anyType, ""); err != nil {
		return err
	}
	if yaml.NodeToValue(body, &header) == nil && header.FormatVersion != nil {
		if err := protocol.CheckFormatVersion(*header.FormatVersion); err != nil {
			return err
		}
	}
	if body, err = resolver.resolveNode(body, reflect.TypeOf(target), ""); err != nil {
		return err
	}
	if err := yaml.NodeToValue(body, target, yaml.Strict()); err != nil {
		return errors.New(yaml.FormatError(err, false, false))
	}
	return nil
}

func decodeText(content []byte) (string, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	text := strings.ReplaceAll(string(decoded), "\r\n", "\n")
	// The lexer would replace invalid bytes with U+FFFD, which also matches them here.
	if index := strings.IndexAny(text, "\x00\uFFFD"); index >= 0 {
		return "", fmt.Errorf("line %d: invalid encoding; expected UTF-8, or UTF-16 with a byte-order mark", 1+strings.Count(text[:index], "\n"))
	}
	return text, err
}

// parseDocument returns nil for an empty file.
func parseDocument(text string) (body ast.Node, err error) {
	file, err := parseWithinLimits(text)
	if err != nil {
		return nil, err
	}
	for _, document := range file.Docs {
		if document.Body == nil || document.Body.Type() == ast.DirectiveType {
			continue
		} else if body != nil {
			return nil, errors.New("more than one YAML document")
		}
		body = document.Body
	}
	return body, nil
}
