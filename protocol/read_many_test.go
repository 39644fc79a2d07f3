package protocol_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestReadOfManyKeysSendsEachTrieNodeOnce(t *testing.T) {
	log, random := newPopulatedLog(), rand.New(rand.NewPCG(1, 1))
	log.Cache = protocol.NewSignatureCache(256)
	for _, keyCount := range []int{1, 2, 3, 5, 8, 13, protocol.MaxReadKeys, protocol.MaxReadKeys + 1, 300, protocol.MaxRequestKeys} {
		keys := make([]string, keyCount) // present, absent and repeated
		for index := range keys {
			keys[index] = fmt.Sprint("acme/", random.IntN(40))
		}
		request := newReadRequest(protocol.Views{}, keys...)
		sent, received := log.Read(request), new(protocol.ReadResponse)
		complete := wire.Encode(sent)
		sent.OmitSharedNodes(request)
		siblings := map[protocol.Hash]bool{}
		for _, result := range sent.Results {
			for _, sibling := range result.State.Siblings {
				if siblings[sibling] || (keyCount >= 300 && !sibling.IsZero()) { // All records together determine every node.
					t.Fatalf("%d keys: the response has the redundant node %s", keyCount, sibling)
				}
				siblings[sibling] = !sibling.IsZero()
			}
		}
		if err := wire.Decode(wire.Encode(sent), received); err != nil {
			t.Fatal(err)
		}
		if _, err := log.VerifyRead(protocol.Views{}, request, received); err != nil || !bytes.Equal(wire.Encode(received), complete) {
			t.Fatalf("%d keys: VerifyRead returned %v or did not restore the proofs", keyCount, err)
		}
		for index := range keys {
			var observation protocol.Observation
			if err := wire.Decode(wire.Encode(new(received.Observe(request, index))), &observation); err != nil {
				t.Fatal(err)
			}
			if _, err := log.VerifyObservation(&observation); err != nil {
				t.Fatalf("%d keys: observation %d: %v", keyCount, index, err)
			}
		}
	}
}

func TestReadWithoutSharedNodesRejectsEveryChangedByte(t *testing.T) {
	log := newPopulatedLog()
	log.Cache = protocol.NewSignatureCache(64)
	request := newReadRequest(protocol.Views{}, "acme/3", "acme/7", "acme/absent", "acme/4")
	response := log.Read(request)
	response.OmitSharedNodes(request)
	encoded := wire.Encode(response)
	for offset := range encoded {
		changed := bytes.Clone(encoded)
		if changed[offset] ^= 1; verifyEncodedRead(log, protocol.Views{}, request, changed) == nil {
			t.Fatalf("the response is accepted with a change at offset %d", offset)
		}
	}
}
