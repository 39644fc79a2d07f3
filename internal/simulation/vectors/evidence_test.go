package vectors

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// listObservations returns observations from several branches. The last has a nonce that derives from the third's checkpoint.
func listObservations() []*protocol.Observation {
	const key = "acme/key"
	log := newLog()
	early, stale, twin := log.Observe(key, protocol.Hash{}), log.Fork(), log.Fork()
	log.AppendWrite(log.NewWrite("acme", key, nil))
	receipt := &protocol.Observation{Checkpoint: log.Checkpoint(), Index: log.Size() - 1, Proof: log.Prove(log.Size(), log.Size()-1), Key: key}
	if err := wire.Decode(log.Entries[receipt.Index], &receipt.Entry); err != nil {
		panic(err)
	}
	sameSize := stale.Observe(key, protocol.Hash{})
	later := stale.Observe(key, protocol.Hash{})
	twin.AppendWrite(twin.NewWrite("acme", key, []byte("twin")))
	misnamed := *later
	misnamed.Key, misnamed.State = "root", stale.ProveState("root")
	return []*protocol.Observation{
		early, receipt, later, sameSize, twin.Observe(key, protocol.Hash{}), twin.Observe("absent", protocol.Hash{}), &misnamed,
		log.Observe(key, protocol.DeriveNonce(protocol.Hash{}, later.Checkpoint)),
	}
}

// buildObservationVectors judges every pair of observations as each kind of evidence that can be built from it.
func buildObservationVectors() (vectors []vector) {
	log, observations := newLog(), listObservations()
	for _, first := range observations {
		var staleReads, equivocations, rollbacks []bool
		for _, second := range observations {
			staleReads = append(staleReads, log.VerifyEvidence(&protocol.Evidence{StaleRead: &protocol.StaleRead{Served: *first, Current: *second}}) == nil)
			rollbacks = append(rollbacks, log.VerifyEvidence(&protocol.Evidence{Rollback: &protocol.Rollback{View: first.Checkpoint, Answer: *second}}) == nil)
			equivocations = append(equivocations, log.VerifyEvidence(&protocol.Evidence{Equivocation: &protocol.Equivocation{
				Smaller: first.Checkpoint, Larger: second.Checkpoint, Proof: second.Proof, Served: first, Current: second,
			}}) == nil)
		}
		vectors = append(vectors, vector{"observation": encode(first), "staleReads": staleReads, "rollbacks": rollbacks, "equivocations": equivocations})
	}
	return vectors
}

type namedEvidence struct {
	name     string
	evidence *protocol.Evidence
}

// buildLastEntryEvidence returns evidence against the entry that appendEntry adds to a fork of log, with the state proofs of key.
func buildLastEntryEvidence(log *protocoltest.Log, key string, appendEntry func(*protocoltest.Log)) *protocol.Evidence {
	branch, index := log.Fork(), log.Size()
	appendEntry(branch)
	invalidEntry := &protocol.InvalidEntry{Checkpoint: branch.Checkpoint(), Index: index, Entry: branch.Entries[index], Proof: branch.Prove(index+1, index-1, index)}
	if index > 0 {
		invalidEntry.Previous, invalidEntry.Key = log.Entries[index-1], log.ProveState(key)
	}
	if registrationKey, delegable := protocol.GetRegistrationKey(key); delegable {
		invalidEntry.Registration = log.ProveState(registrationKey)
	}
	return &protocol.Evidence{InvalidEntry: invalidEntry}
}

func listEvidence() []namedEvidence {
	log, observations := newLog(), listObservations()
	buildWriteEvidence := func(log *protocoltest.Log, write *protocol.Write) *protocol.Evidence {
		return buildLastEntryEvidence(log, write.Key, func(branch *protocoltest.Log) { branch.AppendWrite(write) })
	}
	revoked, malformed, unsigned := log.Fork(), log.Fork(), log.NewWrite("owner", "root", nil)
	revoked.AppendWrite(log.NewWrite("owner", "_publishers/acme", nil))
	malformed.AppendBytes([]byte("junk"))
	unsigned.OperationID[0] ^= 1
	incomplete := buildWriteEvidence(log, log.NewWrite("stranger", "acme/key", nil))
	incomplete.InvalidEntry.Registration = nil
	appendTick := func(branch *protocoltest.Log) { branch.AppendTick(protocol.Hash{}) }
	evidence := []namedEvidence{
		{"stale read", &protocol.Evidence{StaleRead: &protocol.StaleRead{Served: *observations[3], Current: *observations[1]}}},
		{"rollback", &protocol.Evidence{Rollback: &protocol.Rollback{View: observations[2].Checkpoint, Answer: *observations[7]}}},
		{"two roots of one size", &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: observations[1].Checkpoint, Larger: observations[3].Checkpoint}}},
		{"malformed first entry", buildLastEntryEvidence(protocoltest.NewLog(), "", func(branch *protocoltest.Log) { branch.AppendBytes(nil) })},
		{"key that is not UTF-8", buildWriteEvidence(log, log.NewWrite("owner", "\xff€", nil))},
		{"prefix", log.ProveEquivocation(log.Checkpoint())},
		{"two sizes without a proof", &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: observations[0].Checkpoint, Larger: observations[1].Checkpoint}}},
		{"invalid signature", buildWriteEvidence(log, unsigned)},
		{"repeated version", buildWriteEvidence(log, log.Records["root"])},
		{"revoked publisher", buildWriteEvidence(revoked, log.NewWrite("acme", "acme/key", nil))},
		{"missing registration proof", incomplete},
		{"valid tick", buildLastEntryEvidence(log, "", appendTick)},
		{"tick after a malformed entry", buildLastEntryEvidence(malformed, "", appendTick)},
		{"tick that changes the state", buildLastEntryEvidence(log, "", func(branch *protocoltest.Log) {
			delete(branch.Records, "root")
			appendTick(branch)
		})},
	}
	propose := func(checkpoint *protocol.Checkpoint) {
		checkpoint.Signature = log.SignProposal(checkpoint.TreeHead, protocoltest.NewKey("server")).Signature
	}
	proposedInvalid, proposedValid := buildWriteEvidence(log, unsigned), buildLastEntryEvidence(log, "", appendTick)
	conflict := &protocol.Equivocation{Smaller: observations[1].Checkpoint, Larger: observations[3].Checkpoint}
	propose(&proposedInvalid.InvalidEntry.Checkpoint)
	propose(&proposedValid.InvalidEntry.Checkpoint)
	propose(&conflict.Larger)
	evidence = append(evidence, namedEvidence{"invalid entry under a proposal", proposedInvalid}, namedEvidence{"valid entry under a proposal", proposedValid},
		namedEvidence{"conflict with a proposal", &protocol.Evidence{Equivocation: conflict}})
	for _, key := range []string{"acme/key", "acme/a", "acme/b", "acme/c", "acme/d"} {
		evidence = append(evidence, namedEvidence{"valid write of " + key, buildWriteEvidence(log, log.NewWrite("acme", key, nil))})
	}
	formatEvidence := listFormatEvidence()
	return slices.Concat(evidence, formatEvidence[true], formatEvidence[false])
}

func buildEvidenceVectors() (vectors []vector) {
	log := newLog()
	for _, named := range listEvidence() {
		vectors = append(vectors, verifyMessage(named.name, named.evidence, log.VerifyEvidence))
	}
	return vectors
}
