package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newPopulatedLog returns a log with publisher acme, its keys acme/0 to acme/19, and a tombstone for acme/7.
func newPopulatedLog() *protocoltest.Log {
	log := protocoltest.NewLog()
	log.Register("acme")
	for index := range 20 {
		log.AppendWrite(log.NewWrite("acme", fmt.Sprint("acme/", index), fmt.Append(nil, "value ", index)))
	}
	log.AppendWrite(log.NewWrite("acme", "acme/7", nil))
	return log
}

func newReadRequest(views protocol.Views, keys ...string) *protocol.ReadRequest {
	request := &protocol.ReadRequest{Nonce: protocol.Hash{9}, Views: views.List()}
	for _, key := range keys {
		request.Queries = append(request.Queries, protocol.KeyQuery{Key: key})
	}
	return request
}

func verifyEncodedRead(log *protocoltest.Log, views protocol.Views, request *protocol.ReadRequest, encoded []byte) error {
	var response protocol.ReadResponse
	if err := wire.Decode(encoded, &response); err != nil {
		return err
	}
	_, err := log.VerifyRead(views, request, &response)
	return err
}

func TestVerifyReadRejectsEveryChangedByte(t *testing.T) {
	log := newPopulatedLog()
	log.Cache = protocol.NewSignatureCache(64)
	first := log.AppendTick(protocol.Hash{})
	views := protocol.Views{Prefix: log.Prove(first.Size).Hashes, Checkpoints: []protocol.Checkpoint{first, log.AppendTick(protocol.Hash{})}}
	request := newReadRequest(views, "acme/3", "acme/7", "acme/absent", "_publishers/acme", "acme/4")
	request.Queries[4].KnownVersion = 1
	encoded := wire.Encode(log.Read(request))
	if err := verifyEncodedRead(log, views, request, encoded); err != nil {
		t.Fatal(err)
	}
	for index := range encoded {
		damaged := slices.Clone(encoded)
		damaged[index] ^= 1
		if verifyEncodedRead(log, views, request, damaged) == nil {
			t.Errorf("a change of byte %d of %d was accepted", index, len(encoded))
		}
	}
}

func TestVerifyReadRejectsDishonestResponses(t *testing.T) {
	log := newPopulatedLog()
	earlier := log.Fork()
	log.AppendWrite(log.NewWrite("acme", "acme/1", nil))
	views := protocol.Views{Checkpoints: []protocol.Checkpoint{log.AppendTick(protocol.Hash{})}}
	request := newReadRequest(views, "acme/1")
	for name, respond := range map[string]func() *protocol.ReadResponse{
		"rollback below the view": func() *protocol.ReadResponse { return earlier.Fork().Read(request) },
		"branch beside the view": func() *protocol.ReadResponse {
			branch := earlier.Fork()
			branch.AppendTick(protocol.Hash{})
			branch.AppendTick(protocol.Hash{})
			return branch.Read(request)
		},
		"replay for another nonce": func() *protocol.ReadResponse {
			other := *request
			other.Nonce[0]++
			return log.Fork().Read(&other)
		},
		"record signed by an unregistered signer": func() *protocol.ReadResponse {
			branch := log.Fork()
			branch.AppendWrite(branch.NewWrite("unregistered", "acme/1", []byte("forged")))
			return branch.Read(request)
		},
	} {
		if verifyEncodedRead(log, views, request, wire.Encode(respond())) == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestVerifyWriteBindsHolderToLog(t *testing.T) {
	log := newPopulatedLog()
	write := log.NewWrite("acme", "acme/1", []byte("new"))
	request := &protocol.WriteRequest{Writes: []protocol.WriteWithValue{{Write: *write}}}
	holder := protocol.IndexedEntry{Index: log.Size(), Entry: log.AppendWrite(write)}
	other := protocol.IndexedEntry{Index: log.Size(), Entry: log.AppendWrite(log.NewWrite("acme", "acme/1", nil))}
	checkpoint := log.AppendTick(protocol.Hash{})
	verifyHolder := func(holder protocol.IndexedEntry) error {
		_, err := log.VerifyWrite(protocol.Views{}, request, &protocol.WriteResponse{
			Checkpoint: checkpoint, Proof: log.Prove(log.Size(), holder.Index, holder.Index+1), Results: []protocol.WriteResult{{Holder: &holder}},
		})
		return err
	}
	if err := verifyHolder(holder); err != nil {
		t.Fatal(err)
	}
	if verifyHolder(other) == nil || verifyHolder(protocol.IndexedEntry{Index: other.Index, Entry: holder.Entry}) == nil {
		t.Fatal("a receipt for another version or index was accepted")
	}
}

// facebook/akd accepted trie proofs with duplicate or overlapping nodes.
func TestAKDStateProofCannotDenyPresentKey(t *testing.T) {
	log := newPopulatedLog()
	stateRoot, honest := log.Observe("acme/3", protocol.Hash{}).Entry.StateRoot, log.ProveState("acme/3")
	ownLeaf := &protocol.TrieLeaf{KeyHash: protocol.HashKey("acme/3"), RecordHash: honest.Record.Hash()}
	otherProof := log.ProveState("acme/4")
	for name, proof := range map[string]protocol.StateProof{
		"own leaf as neighbor":  {Neighbor: ownLeaf, Siblings: honest.Siblings},
		"record and neighbor":   {Record: honest.Record, Neighbor: ownLeaf, Siblings: honest.Siblings},
		"empty terminal":        {Siblings: honest.Siblings},
		"own leaf as sibling":   {Siblings: append(slices.Clone(honest.Siblings), protocol.HashTrieLeaf(&ownLeaf.KeyHash, &ownLeaf.RecordHash))},
		"duplicated sibling":    {Record: honest.Record, Siblings: append(slices.Clone(honest.Siblings), honest.Siblings[0])},
		"another key's proof":   *otherProof,
		"neighbor off the path": {Neighbor: &protocol.TrieLeaf{KeyHash: protocol.HashKey("acme/4"), RecordHash: otherProof.Record.Hash()}, Siblings: otherProof.Siblings},
	} {
		if proof.Verify(stateRoot, "acme/3") == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestComputeRootAfterMatchesTrieDefinition(t *testing.T) {
	log := protocoltest.NewLog()
	for index := range 150 {
		write := log.NewWrite("owner", fmt.Sprint("key", index%100), []byte{byte(index)})
		if computed := log.ProveState(write.Key).ComputeRootAfter(write); computed != log.AppendWrite(write).StateRoot {
			t.Fatalf("write %d gives another root than the definition", index)
		}
	}
}
