package main

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestImportRefusesAZeroDigest(t *testing.T) {
	for digest, isValid := range map[protocol.Hash]bool{{}: false, {1}: true} {
		if err := newImportCommand().Flags().Set("digest", digest.String()); (err == nil) != isValid {
			t.Errorf("--digest %s has error %v; expected validity %t", digest, err, isValid)
		}
	}
}
