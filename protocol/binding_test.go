package protocol_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func startSuccessor(log *protocoltest.Log) {
	descriptor := log.LogDescriptor
	descriptor.Generation, descriptor.WriteNonce = descriptor.Generation+1, descriptor.WriteNonce+1000
	log.Log = protocol.NewLog(descriptor, nil)
}

func TestWriteIsValidInOneLogAndItsRecordInAllLaterOnes(t *testing.T) {
	log := protocoltest.NewLog()
	for range 2 {
		log.Register("acme")
		registration, write := log.Records["_publishers/acme"], log.NewWrite("acme", "acme/key", []byte("value"))
		if err := log.CheckWrite(write, 0, protocol.Hash{}, registration); err != nil {
			t.Fatal(err)
		}
		startSuccessor(log)
		if err := log.CheckWrite(write, 0, protocol.Hash{}, registration); !protocol.HasCode(err, protocol.CodeForbidden) {
			t.Errorf("generation %d judges a write of its predecessor as %v", log.Generation, err)
		}
		var result protocol.ReadResult
		if err := wire.Decode(wire.Encode(&protocol.ReadResult{Endorsement: new(registration.GetEndorsement())}), &result); err != nil {
			t.Fatal(err)
		}
		if err := log.VerifyRecord(write, result.Endorsement); err != nil {
			t.Error(err)
		}
		if write.Binding = log.GetBinding(); log.VerifyWriteSignature(write) == nil {
			t.Error("the signature does not cover the binding")
		}
	}
}

func TestDescriptorHasOneEncoding(t *testing.T) {
	fields := wire.Encode(&protocoltest.NewLog().LogDescriptor)[1:]
	for _, prefix := range [][]byte{{0}, {2, 0}, {3}} {
		if wire.Decode(append(prefix, fields...), new(protocol.LogDescriptor)) == nil {
			t.Errorf("a descriptor that starts with %v decodes", prefix)
		}
	}
}
