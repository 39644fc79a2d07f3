package verdicts

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{"webhook cursor": formattest.NewSample[cursor]()})
}
