package protocol_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// BenchmarkVerifyRead decodes and verifies a receipt with three signatures, in a directory of 500 keys.
func BenchmarkVerifyRead(b *testing.B) {
	server := protocoltest.NewLog()
	server.Register("acme")
	view := server.AppendTick(protocol.Hash{})
	for index := range 500 {
		server.AppendWrite(server.NewWrite("acme", fmt.Sprint("acme/", index), []byte("value")))
	}
	views := protocol.Views{Checkpoints: []protocol.Checkpoint{view}}
	request := &protocol.ReadRequest{Queries: []protocol.KeyQuery{{Key: "acme/7"}}, Views: views.List()}
	encoded := wire.Encode(server.Read(request))
	for name, cache := range map[string]*protocol.SignatureCache{"uncached": nil, "cached": protocol.NewSignatureCache(1 << 16)} {
		b.Run(name, func(b *testing.B) {
			log := protocol.NewLog(server.LogDescriptor, cache)
			b.ReportAllocs()
			for b.Loop() {
				var response protocol.ReadResponse
				if err := wire.Decode(encoded, &response); err != nil {
					b.Fatal(err)
				}
				if _, err := log.VerifyRead(views, request, &response); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
