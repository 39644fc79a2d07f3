package protocol

import (
	"fmt"
	"slices"
)

// enumNames lists the text forms of an enumeration whose first value is 1.
type enumNames[E ~uint8] []string

func (n enumNames[E]) format(value E) string {
	if value == 0 || int(value) > len(n) {
		return ""
	}
	return n[value-1]
}

func (n enumNames[E]) parse(value *E, text []byte) error {
	index := slices.Index(n, string(text))
	if index < 0 {
		return fmt.Errorf("%q is not one of %q", text, []string(n))
	}
	*value = E(index + 1)
	return nil
}
