package objectstore

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{"layout version": layoutVersion, "value name": makeValueObject(protocol.Hash{1}).name, "archive name": makeArchiveObject(t.Context(), nil, 2049, nil).name,
		"aggregator prefix": getOwnerPrefix("v1/log", Owner{protocol.PublicKey{1}, protocol.Hash{2}, 3})})
}
