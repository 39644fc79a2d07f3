package vectors

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// listFormatEvidence returns evidence around an activation of entry format 2, by whether it convicts.
func listFormatEvidence() map[bool][]namedEvidence {
	before, owner := newLog(), protocoltest.NewKey("owner")
	activation := before.NewActivation(protocol.Hash{1})
	before.SignBoundWrite(activation, owner)
	after, forged := before.Fork(), *activation
	after.AppendWrite(activation)
	after.Log, forged.Signature = after.Activate(activation), protocol.Signature{}
	newChained := func(predecessor protocol.Hash) *protocol.Write {
		write := after.NewWrite("acme", "acme/key", nil)
		write.Predecessor = predecessor
		after.SignWrite(write, protocoltest.NewKey("acme"))
		return write
	}
	build := func(name string, log *protocoltest.Log, write *protocol.Write, provenKey string, provesActivation bool) namedEvidence {
		evidence := buildLastEntryEvidence(log, provenKey, func(branch *protocoltest.Log) { branch.AppendWrite(write) })
		if provesActivation {
			evidence.InvalidEntry.Activation = log.ProveState(protocol.ActivationKey)
		}
		return namedEvidence{name, evidence}
	}
	chained := newChained(after.Records["acme/key"].Hash())
	return map[bool][]namedEvidence{
		true: {
			build("format 2 before the activation", before, chained, protocol.ActivationKey, false),
			build("forged activation", before, &forged, protocol.ActivationKey, false),
			build("repeated activation", after, activation, protocol.ActivationKey, true),
			build("format 1 after the activation", after, before.NewWrite("acme", "acme/key", nil), "acme/key", true),
			build("another predecessor", after, newChained(protocol.Hash{1}), "acme/key", true),
		},
		false: {
			build("valid activation", before, activation, protocol.ActivationKey, false),
			build("valid activation with two proofs", before, activation, protocol.ActivationKey, true),
			build("valid chained write", after, chained, "acme/key", true),
			build("chained write without a proof of the format", after, chained, "acme/key", false),
			build("chained write with the activation as its key's proof", after, chained, protocol.ActivationKey, false),
		},
	}
}

func TestEvidenceNeedsTheLogsEntryFormat(t *testing.T) {
	for expected, cases := range listFormatEvidence() {
		for _, named := range cases {
			if err := newLog().VerifyEvidence(named.evidence); (err == nil) != expected {
				t.Errorf("%s: VerifyEvidence returned %v; expected a conviction to be %t", named.name, err, expected)
			}
		}
	}
}
