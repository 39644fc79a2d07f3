package audit

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	// A sample's values depend on its field names, so this one has the names with which the fixture was written.
	fields := formattest.NewSample[struct {
		Accusation ViewEvidence
		id         protocol.Hash
		epoch      uint64
	}]()
	evidence := &pendingEvidence{ViewEvidence: fields.Accusation, id: fields.id, epoch: fields.epoch}
	formattest.CompareWithFixture(t, map[string]any{
		"header": formattest.NewSample[header](), "view": formattest.NewSample[view](), "accusation": evidence, "bundle": formattest.NewSample[protocol.Bundle](), "header key": []byte{kindHeader},
		"view key": []byte(makeViewKey(formattest.NewSample[view]())), "accusation key": []byte(makeEvidenceKey(evidence)),
		"segment": formattest.NewSample[segment](), "segment key": []byte(makeSegmentKey(formattest.NewSample[segment]())), "overflow key": []byte(makeOverflowKey(1, 2)),
		"receipt": formattest.NewSample[storedReceipt](), "receipt key": []byte(makeReceiptKey(formattest.NewSample[protocol.Observation]())),
		"suspension": formattest.NewSample[suspensionState](), "suspension key": []byte{kindSuspension},
		"handover": formattest.NewSample[handover](), "handover key": []byte{kindHandover}, "start votes key": []byte{kindStartVotes},
		"policy": formattest.NewSample[finalPolicy](), "policy key": []byte{kindPolicy},
		"bundle key": []byte(makeBundleKey(formattest.NewSample[protocol.Bundle]())),
	})
}
