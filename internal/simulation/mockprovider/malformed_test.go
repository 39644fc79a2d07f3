package mockprovider

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestInvalidEntryIsConvictedAndNotConfirmed(t *testing.T) {
	t.Parallel()
	skipUnlessFull(t)
	appendBytes := func(encoded []byte) func(*branch) {
		return func(b *branch) {
			b.appendTicks(1)
			b.runs[len(b.runs)-1].encoded = encoded
		}
	}
	appendWrite := func(signer, key string) func(*branch) {
		return func(b *branch) { b.appendWrite(b.state.NewWrite(signer, key, []byte("value"))) }
	}
	for name, appendInvalid := range map[string]func(*branch){
		"empty entry":    appendBytes(nil),
		"largest entry":  appendBytes(make([]byte, 2048)),
		"empty key":      appendWrite("owner", ""),
		"invalid UTF-8":  appendWrite("owner", strings.Repeat("\xff", protocol.MaxKeyBytes)),
		"replayed write": func(b *branch) { b.appendWrite(b.state.Records[victimKey]) },
		// The key of its registration would exceed MaxKeyBytes.
		"longest publisher name": appendWrite("unregistered", strings.Repeat("p", protocol.MaxKeyBytes-2)+"/k"),
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.provider.runLocked(func() { appendInvalid(c.provider.public) })
			cheatTime := time.Now()
			if item, _ := c.newClient(client.Options{}).Get(c.Context(), otherKey); item.Confirmed {
				t.Error("a read after the invalid entry is confirmed")
			}
			c.requireConviction(cheatTime, "")
		})
	}
}

// Each message has the server's signature, but its parts do not agree. A node that stops fails the test.
func TestInconsistentMessagesStopNoAggregator(t *testing.T) {
	c := startCluster(t)
	p, random := c.provider, rand.New(rand.NewPCG(1, 1))
	drawSize := func() uint64 {
		return []uint64{0, 1, p.public.size - 1, p.public.size + 1, protocol.MaxTreeSize, wire.MaxUint}[random.IntN(6)]
	}
	buildValidPage := p.buildPage
	p.runLocked(func() {
		p.buildPage = func(served *branch, request *protocol.EntriesRequest) (*protocol.EntriesResponse, time.Duration) {
			page := served.buildPage(request.Start, served.size, true)
			switch random.IntN(8) {
			case 0:
				page.Values = page.Values[:len(page.Values)/2]
			case 1:
				page.Values = append(page.Values, nil, []byte("surplus"))
			case 2:
				page.Entries = page.Entries[:len(page.Entries)/2]
			case 3:
				page.Entries = slices.Repeat(page.Entries, 2)
			case 4:
				page.Proof = served.proveRanges(served.size, drawSize())
			case 5:
				page.Proof = protocol.RangeProof{}
			case 6:
				page.Checkpoint = served.signCheckpoint(1 + random.Uint64N(served.size))
			}
			return page, 0
		}
	})
	for range 100 {
		p.Lock()
		p.public.appendWrite(p.public.state.NewWrite("owner", "bob/key", []byte("value")))
		push, receipt := &api.CosignRequest{Start: random.Uint64N(p.public.size)}, p.public.observeKey(victimKey)
		push.Page = p.buildStreamPage(p.public, &protocol.EntriesRequest{Start: push.Start})
		switch random.IntN(4) {
		case 0:
			push.Start, receipt.Index = drawSize(), drawSize()
		case 1:
			receipt.State = nil
		case 2:
			receipt.Key, receipt.Checkpoint.Size = "", drawSize()
		}
		p.Unlock()
		for _, member := range honestMembers {
			_, _ = c.serverConnections[member].Call(c.Context(), protocol.RouteReceipts, wire.Encode(&protocol.ReceiptUpload{Observations: []protocol.Observation{receipt}}))
			_, _ = c.serverConnections[member].Call(c.Context(), api.RouteCosign, wire.Encode(push))
		}
	}
	p.runLocked(func() { p.buildPage = buildValidPage })
	stale := c.revokeKey(honestMembers...)
	c.requireConviction(c.readStale(c.newClient(client.Options{}), stale, 1), victimKey)
}
