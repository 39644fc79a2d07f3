// Package yamlfile decodes the YAML files that people edit, all by the same rules.
package yamlfile

import (
	"bytes"
	"errors"
	"io"

	"github.com/goccy/go-yaml"
)

// Decode fills target from content, which may have a byte-order mark and CRLF
// line ends. An unknown or duplicate field is an error that names it, and so is
// a second document. A field that content omits keeps its value, but an empty
// document or section resets its target to zero.
func Decode(content []byte, target any) error {
	content = bytes.ReplaceAll(bytes.TrimPrefix(content, []byte("\uFEFF")), []byte("\r\n"), []byte("\n"))
	decoder := yaml.NewDecoder(bytes.NewReader(content), yaml.Strict())
	if err := decoder.Decode(target); err != nil && !errors.Is(err, io.EOF) {
		return errors.New(yaml.FormatError(err, false, false))
	}
	if err := decoder.Decode(new(any)); !errors.Is(err, io.EOF) {
		return errors.New("more than one YAML document")
	}
	return nil
}
