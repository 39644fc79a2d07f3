package replication

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{
		"applied state": formattest.NewSample[Applied](), "applied state with a cluster ID": formattest.NewSample[Applied]().encode(),
		"fragment types": []byte{fragmentLast, fragmentContinued},
	})
	formattest.RequireLeadingVersion(t, new(Applied))
}
