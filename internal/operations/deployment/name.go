package deployment

import (
	"crypto/rand"
	"fmt"
	"regexp"
)

// A write's signature names only the directory's name and owner. If two clusters shared both, anyone could submit
// the public writes of one to the other, such as a key that was revoked later. So each cluster's name has a random suffix.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,63}$`)

var uniqueSuffixPattern = regexp.MustCompile(`\.[0-9a-f]{16}$`)

// HasUniqueName reports whether the directory's name has a random suffix, which earlier releases did not add.
func HasUniqueName(name string) bool { return uniqueSuffixPattern.MatchString(name) }

// makeUniqueName replaces the suffix of name or adds one, within 64 bytes. It leaves an invalid name for the genesis file to refuse.
func makeUniqueName(name string) string {
	if !namePattern.MatchString(name) {
		return name
	}
	var suffix [8]byte
	_, _ = rand.Read(suffix[:]) // It never fails.
	return fmt.Sprintf("%.47s.%x", uniqueSuffixPattern.ReplaceAllString(name, ""), suffix)
}
