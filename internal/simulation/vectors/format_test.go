package vectors

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// listFormatEvidence returns evidence around an activation of entry format 2 and an owner policy, by whether it convicts.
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
	// buildForced replaces a chained record with a chain depth of 1.
	buildForced := func(name string, chainStartOffset uint64, operationID protocol.OperationID) namedEvidence {
		log, record := after.Fork(), *chained
		log.AppendWrite(chained)
		record.Version, record.Predecessor, record.ChainDepth = chained.Version+1, chained.Hash(), 1
		after.SignWrite(&record, protocoltest.NewKey("acme"))
		log.AppendWrite(&record)
		forced := log.NewWrite("acme", "acme/key", nil)
		forced.Version, forced.IsForced, forced.MaxChainStart, forced.OperationID = 1000, true, record.Version-1-chainStartOffset, operationID
		forced.SetReplacedVersion(record.Version)
		after.SignWrite(forced, protocoltest.NewKey("acme"))
		return build(name, log, forced, "acme/key", true)
	}
	governed := after.Fork()
	signPolicy := func(policy *protocol.SignedPolicy) *protocol.Write {
		write := protocol.NewPolicyWrite(policy)
		after.SignWrite(write, protocoltest.NewKey("stranger"))
		return write
	}
	first, second := protocoltest.NewPolicy(protocol.Hash{1}, after.Log, 1), protocoltest.NewPolicy(protocol.Hash{1}, after.Log, 2)
	governed.AppendWrite(signPolicy(first))
	unapproved := &protocol.SignedPolicy{OwnerPolicy: second.OwnerPolicy, Approvals: second.Approvals[:3]}
	// buildUnderPolicy claims that the policy with sequence is the latest.
	buildUnderPolicy := func(name string, log *protocoltest.Log, write *protocol.Write, sequence uint64) namedEvidence {
		named := build(name, log, write, write.Key, false)
		invalid := named.evidence.InvalidEntry
		if invalid.Key, invalid.NextPolicy = nil, log.ProveState(protocol.FormatPolicyKey(sequence+1)); sequence > 0 {
			invalid.Policy = log.ProveState(protocol.FormatPolicyKey(sequence))
		}
		return named
	}
	byOnlineKey := governed.NewWrite("online1", "root", nil)
	return map[bool][]namedEvidence{
		true: {
			buildUnderPolicy("online key before its policy", after, byOnlineKey, 0),
			buildUnderPolicy("first key after a policy", governed, governed.NewWrite("owner", "root", nil), 1),
			buildUnderPolicy("policy below the previous threshold", governed, signPolicy(unapproved), 1),
			buildUnderPolicy("policy out of order", after, signPolicy(second), 0),
			build("format 2 before the activation", before, chained, protocol.ActivationKey, false),
			build("forged activation", before, &forged, protocol.ActivationKey, false),
			build("repeated activation", after, activation, protocol.ActivationKey, true),
			build("format 1 after the activation", after, before.NewWrite("acme", "acme/key", nil), "acme/key", true),
			buildForced("forced deletion above its limit", 1, protocol.OperationID{1}),
			buildForced("forced deletion of its own operation", 0, chained.OperationID),
			build("another predecessor", after, newChained(protocol.Hash{1}), "acme/key", true),
		},
		false: {
			buildUnderPolicy("online key under its policy", governed, byOnlineKey, 1),
			buildUnderPolicy("online key under a replaced policy", governed, byOnlineKey, 0),
			buildUnderPolicy("online key under an absent policy", governed, byOnlineKey, 2),
			build("online key without a proof of the policy", governed, byOnlineKey, "root", true),
			buildUnderPolicy("valid first policy", after, signPolicy(first), 0),
			buildUnderPolicy("valid second policy", governed, signPolicy(second), 1),
			build("valid policy with the proof of its key", governed, signPolicy(second), protocol.FormatPolicyKey(2), true),
			buildForced("forced deletion of a kept chain", 0, protocol.OperationID{1}),
			build("valid activation", before, activation, protocol.ActivationKey, false),
			build("valid activation with two proofs", before, activation, protocol.ActivationKey, true),
			build("valid chained write", after, chained, "acme/key", true),
			build("chained write without a proof of the format", after, chained, "acme/key", false),
			build("chained write with the activation as its key's proof", after, chained, protocol.ActivationKey, false),
		},
	}
}

func TestEvidenceNeedsTheLogsFormatAndOwnerPolicy(t *testing.T) {
	for expected, cases := range listFormatEvidence() {
		for _, named := range cases {
			if err := newLog().VerifyEvidence(named.evidence); (err == nil) != expected {
				t.Errorf("%s: VerifyEvidence returned %v; expected a conviction to be %t", named.name, err, expected)
			}
		}
	}
}

func TestLargestPolicyFitsInAnEntry(t *testing.T) {
	policy := &protocol.SignedPolicy{
		OwnerPolicy: protocol.OwnerPolicy{Sequence: protocol.MaxPolicySequence, Roots: make([]protocol.PublicKey, protocol.MaxRootKeys)},
		Approvals:   make([]protocol.Approval, 2*protocol.MaxRootKeys),
	}
	write := protocol.NewPolicyWrite(policy)
	write.Binding = protocol.Binding{Nonce: wire.MaxUint, OriginGeneration: wire.MaxUint}
	encoded := wire.Encode(&protocol.Entry{TimestampMillis: wire.MaxUint, Write: write})
	if err := wire.Decode(encoded, new(protocol.Entry)); err != nil || len(encoded) > protocol.MaxEntryBytes {
		t.Errorf("the entry has %d bytes and decoding error %v; expected at most %d and none", len(encoded), err, protocol.MaxEntryBytes)
	}
}
