package audit

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{
		"header": formattest.NewSample[header](), "view": formattest.NewSample[view](), "accusation": formattest.NewSample[accusation](), "bundle": formattest.NewSample[protocol.Bundle](), "header key": []byte{kindHeader},
		"view key": []byte(makeViewKey(formattest.NewSample[view]())), "accusation key": []byte(makeAccusationKey(formattest.NewSample[accusation]())),
		"bundle key": []byte(makeBundleKey(formattest.NewSample[protocol.Bundle]())),
	})
}
