package api

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestPageRequestHasOneEncoding(t *testing.T) {
	plain := wire.Encode(new(PageRequest))
	for trailer, isValid := range map[string]bool{"": true, "\x01": true, "\x00": false} {
		if err := wire.Decode([]byte(string(plain)+trailer), new(PageRequest)); (err == nil) != isValid {
			t.Errorf("the trailer %q gives the error %v; expected validity %t", trailer, err, isValid)
		}
	}
}
