package node

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{markerFileName: formattest.NewSample[marker]()})
}
