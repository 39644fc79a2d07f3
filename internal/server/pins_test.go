package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/staging"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestValueOfALostWriteIsDeletedFromAQuietLog(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const batchWrites = 50
	c := startCluster(t, 3, 0, func(config *Config) { config.Retention = time.Second })
	target, client, lost := c.replicas[0], &session{cluster: c}, c.makeOwnerWrite("key", 1, makeLargeValue("lost"))
	terms := api.StagingTerms{ValueBytes: uint64(len(lost.Value)), ExpiryIndex: target.running.store.Size() + staging.MinLifetime}
	_, err := target.running.store.StageValue(&api.StageRequest{StagingTerms: terms, WriteWithValue: lost})
	testutil.RequireNoError(t, err)
	// Ticks alone would take 100 s.
	for size := target.running.store.Size(); size+3*batchWrites < terms.ExpiryIndex; size = target.running.store.Size() {
		var writes []protocol.WriteWithValue
		for index := range batchWrites {
			writes = append(writes, c.makeOwnerWrite(fmt.Sprint(size, "/", index), 1, []byte("value")))
		}
		retryTimeouts(c, func() ([]protocol.WriteResult, error) { return client.write(target, writes...) })
	}
	waitUntil(t, "the value is deleted", func() bool {
		_, err := os.Stat(getBlobPath(target, lost.Value))
		return errors.Is(err, fs.ErrNotExist)
	})
	if size := target.running.store.Size(); size < terms.ExpiryIndex {
		t.Errorf("the value is deleted at size %d; a reference is valid until size %d", size, terms.ExpiryIndex)
	}
}

// stageValue signs for every value without storing it.
func (m *mockAggregator) stageValue(_ context.Context, request *api.StageRequest) (*api.StageResponse, error) {
	if m.isDown.Load() {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "aggregator %d is down", m.member)
	}
	return &api.StageResponse{IsStaged: true, Signature: request.Sign(m.cosigners.Ledger, m.cosigners.Log, &request.Write, m.key)}, nil
}

func TestWriteWithoutACertificateIsRefusedAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, write := &session{cluster: c}, c.makeOwnerWrite("key", 1, makeLargeValue("value"))
	c.blockInboundRoutes(c.replicas[1:], api.RouteStage)
	waitUntil(t, "the write is refused for lack of voters", func() bool {
		results, err := client.write(c.replicas[0], write)
		if err == nil {
			t.Fatalf("a write whose value is on one voter has result %+v", results[0])
		}
		return protocol.HasCode(err, protocol.CodeUnavailable) && strings.Contains(err.Error(), "must be on 2 voters")
	})
	c.blockInboundRoutes(c.replicas[1:])
	client.requireWrite(c.replicas[0], write)
	client.requireValue(c.replicas[1], "key", write.Value)
}
