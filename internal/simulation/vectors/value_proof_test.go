package vectors

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
	"github.com/tallyrod/tallyrod/verify"
)

// buildValueProofVectors returns proofs of one read under a consistent verdict. They differ in the record that follows the verdict.
func buildValueProofVectors() (vectors []vector) {
	genesis, log := listGenesisFiles()[0], protocoltest.NewLog()
	beforeWrite := log.AppendTick(protocol.Hash{}).TreeHead
	log.AppendWrite(log.NewWrite("owner", "key", []byte("value")))
	proof := verify.ValueProof{Anchor: protocoltest.ProveFinality(genesis, protocol.Header{Height: 1, Slot: 1})}
	observation := log.Observe("key", protocol.DeriveNonce(proof.ComputeNonceSalt(), protocol.Checkpoint{}))
	audited := log.AppendTick(protocol.Hash{}).TreeHead
	proof.Receipt = verify.OperationReceipt{Descriptor: log.LogDescriptor, Observation: *observation, AuditProof: new(log.Prove(audited.Size, observation.Checkpoint.Size))}
	verdict := protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Consistent, Audited: audited}}
	encodeProof := func(next protocol.Record) []byte {
		records := protocoltest.ProveRecords(genesis, verdict, next)
		proof.Verdict, proof.Progress = *records[0], *records[1]
		return proof.Encode()
	}
	addVector := func(name string, isValid bool, content []byte) {
		vectors = append(vectors, vector{"name": name, "isValid": isValid, "content": protocol.Bytes(content)})
	}
	saved := protocol.Record{Log: log.ID, Progress: &protocol.Progress{Saved: observation.Checkpoint.TreeHead}}
	content := encodeProof(saved)
	addVector("saved read", true, content)
	addVector("no progress record", false, content[:len(content)-len(wire.Encode(&proof.Progress))])
	addVector("unsaved write", false, encodeProof(protocol.Record{Log: log.ID, Progress: &protocol.Progress{Saved: beforeWrite}}))
	addVector("progress of another log", false, encodeProof(protocol.Record{Log: protocol.Hash{1}, Progress: saved.Progress}))
	addVector("a second verdict", false, encodeProof(verdict))
	proof.Progress.Record = wire.Encode(&saved)
	addVector("progress that the block lacks", false, proof.Encode())
	return vectors
}

func TestValueProofNeedsASavedRead(t *testing.T) {
	genesis := listGenesisFiles()[0]
	for _, proof := range buildValueProofVectors() {
		if _, err := verify.CheckValue(genesis, proof["content"].(protocol.Bytes), "key", []byte("value"), genesis.StartTime, math.MaxInt64); (err == nil) != proof["isValid"] {
			t.Errorf("the proof with %s has error %v; expected it to be valid: %t", proof["name"], err, proof["isValid"])
		}
	}
}

// The prover omits the SDK's wait. It reads an hour before the start of the anchor's slot, which a lead of the slots allows.
func TestValueProofOfAReadBeforeItsAnchorsSlotExpires(t *testing.T) {
	const lead, maxAge = time.Hour, time.Minute
	genesis := listGenesisFiles()[0]
	readAt := genesis.GetSlotStart(1).Add(-lead)
	proven, err := verify.CheckValue(genesis, buildValueProofVectors()[0]["content"].(protocol.Bytes), "key", []byte("value"), readAt.Add(lead), maxAge)
	var failure error
	if err == nil {
		failure = fmt.Errorf("a read at %s is proven current at %s", readAt, proven.CurrentAt)
	}
	testutil.ExpectFailure(t, failure)
}
