package protocol_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

type confirmedRead struct {
	cosigners    *protocol.Cosigners
	request      *protocol.ReadRequest
	response     *protocol.ReadResponse
	confirmation *protocol.Confirmation
}

// newConfirmedRead has six signatures for one key: the checkpoint's, three cosignatures, the record's and the endorsement's.
func newConfirmedRead(keyCount int) confirmedRead {
	log, genesis, request := protocoltest.NewLog(), protocoltest.NewGenesis(1), new(protocol.ReadRequest)
	log.Register("acme")
	for index := range keyCount {
		key := fmt.Sprint("acme/", index)
		log.AppendWrite(log.NewWrite("acme", key, []byte("value")))
		request.Queries = append(request.Queries, protocol.KeyQuery{Key: key})
	}
	read := confirmedRead{protocol.NewCosigners(genesis.ID(), log.Log, &genesis.Log), request, log.Read(request), new(protocol.Confirmation)}
	for member := range 3 {
		cosignature := read.cosigners.Cosign(read.response.Checkpoint.TreeHead, member, protocoltest.NewKey(fmt.Sprint("aggregator", member)))
		read.confirmation.Cosignatures = append(read.confirmation.Cosignatures, protocol.CompactCosignature{Member: uint64(member), Size: cosignature.Head.Size, Signature: cosignature.Signature})
	}
	return read
}

// verify starts with an empty cache.
func (r confirmedRead) verify(usesBatch bool) error {
	if r.cosigners.Log.Cache = protocol.NewSignatureCache(1 << 10); usesBatch {
		r.cosigners.PreverifyResponse(r.response.Checkpoint, r.confirmation, r.response.Results)
	}
	frontier, err := r.cosigners.Log.VerifyRead(protocol.Views{}, r.request, r.response)
	if err != nil {
		return err
	}
	_, err = r.cosigners.VerifyConfirmation(frontier, r.confirmation)
	return err
}

func TestPreverificationAcceptsNoInvalidSignature(t *testing.T) {
	read := newConfirmedRead(1)
	if err := read.verify(true); err != nil {
		t.Fatal(err)
	}
	result := &read.response.Results[0]
	for name, signature := range map[string]*protocol.Signature{
		"checkpoint": &read.response.Checkpoint.Signature, "cosignature": &read.confirmation.Cosignatures[1].Signature, "endorsement": &result.Endorsement.Signature,
	} {
		if signature[0] ^= 1; read.verify(true) == nil {
			t.Errorf("an invalid signature of the %s verifies", name)
		}
		signature[0] ^= 1
	}
	result.State.Record.Signature[0] ^= 1
	if read.verify(true) == nil || read.cosigners.Log.VerifyRecord(result.State.Record, result.Endorsement) == nil {
		t.Error("an invalid signature of the record verifies")
	}
}

func BenchmarkConfirmedRead(b *testing.B) {
	for _, keyCount := range []int{1, 16} {
		for _, usesBatch := range []bool{false, true} {
			b.Run(fmt.Sprintf("keys=%d/batch=%t", keyCount, usesBatch), func(b *testing.B) {
				read := newConfirmedRead(keyCount)
				for b.Loop() {
					if err := read.verify(usesBatch); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
