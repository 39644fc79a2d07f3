package raftlog

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	segment := encoder{checksum: 1}
	segment.appendSegmentHeader()
	for _, kind := range []recordKind{kindState, kindEntry, kindReset} {
		segment.appendRecord(record{kind: kind, fields: [3]uint64{2, 3, 4}, data: []byte("data")})
	}
	formattest.CompareWithFixture(t, map[string]any{"segment": segment.buffer})
}
