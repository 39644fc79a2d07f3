package server

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{"batch": formattest.NewSample[batch](), "submission": formattest.NewSample[submission]().encode(0)})
	formattest.RequireLeadingVersion(t, new(batch))
}
