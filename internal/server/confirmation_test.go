package server

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// readConfirmed returns the value of key, the response's view, and whether a valid confirmation came with it.
func (c *testCluster) readConfirmed(target *testReplica, key string) ([]byte, protocol.TreeHead, bool) {
	request := protocol.ReadRequest{Nonce: protocol.HashBytes(fmt.Append(nil, nextOperation.Add(1))), Queries: []protocol.KeyQuery{{Key: key}}}
	receipt := new(protocol.ReadResponse)
	response := protocol.ConfirmedResponse{Receipt: receipt}
	retryTimeouts(c, func() (any, error) {
		return nil, c.call(target.client, protocol.RouteConfirmedRead, &request, &response)
	})
	frontier, err := c.log.VerifyRead(protocol.Views{}, &request, receipt)
	testutil.RequireNoError(c, err)
	return receipt.Results[0].Value, receipt.Checkpoint.TreeHead, c.verifyConfirmation(frontier, response.Confirmation)
}

func (c *testCluster) writeConfirmed(target *testReplica, write protocol.WriteWithValue) (isConfirmed bool) {
	request, receipt := protocol.WriteRequest{Writes: []protocol.WriteWithValue{write}}, new(protocol.WriteResponse)
	response := protocol.ConfirmedResponse{Receipt: receipt}
	retryTimeouts(c, func() (any, error) {
		return nil, c.call(target.client, protocol.RouteConfirmedWrite, &request, &response)
	})
	frontier, err := c.log.VerifyWrite(protocol.Views{}, &request, receipt)
	testutil.RequireNoError(c, err)
	return c.verifyConfirmation(frontier, response.Confirmation)
}

// verifyConfirmation reports whether there is a confirmation. An invalid one fails the test.
func (c *testCluster) verifyConfirmation(view protocol.Frontier, confirmation *protocol.Confirmation) bool {
	if confirmation == nil {
		return false
	}
	cosigners := c.aggregators[0].cosigners
	if members, err := cosigners.VerifyConfirmation(view, confirmation); err != nil || !cosigners.IsQuorum(members) {
		c.Fatalf("confirmation has members %b and error %v", members, err)
	}
	return true
}

func signUnconfirmed(config *Config) { config.SignsUnconfirmed = true }

// requireConfirmationsWithOneAggregatorDown writes and reads the key of each replica's index on that replica.
func (c *testCluster) requireConfirmationsWithOneAggregatorDown(t *testing.T) {
	c.aggregators[0].isDown.Store(true)
	for index, target := range c.replicas {
		// A repeated write and a value in the blob store take the slow paths.
		write := c.makeOwnerWrite(fmt.Sprint(index), 1, make([]byte, 1+index*directory.MaxInlineValueBytes))
		for range 2 {
			waitUntil(t, "a write is confirmed", func() bool { return c.writeConfirmed(target, write) })
		}
		waitUntil(t, "a read is confirmed", func() bool {
			value, _, isConfirmed := c.readConfirmed(target, write.Write.Key)
			return isConfirmed && bytes.Equal(value, write.Value)
		})
	}
}

func TestEveryReplicaSignsOnlyWhileAQuorumCosigns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.requireConfirmationsWithOneAggregatorDown(t)
	c.aggregators[1].isDown.Store(true)
	read := &protocol.ReadRequest{Nonce: protocol.GenerateHash(), Queries: []protocol.KeyQuery{{Key: "0"}}}
	write := &protocol.WriteRequest{Writes: []protocol.WriteWithValue{c.makeOwnerWrite("held", 1, []byte("value"))}}
	var calls sync.WaitGroup
	for _, target := range c.replicas {
		for route, request := range map[string]wire.Message{protocol.RouteRead: read, protocol.RouteConfirmedRead: read, protocol.RouteWrite: write, protocol.RouteConfirmedWrite: write} {
			calls.Go(func() {
				expectedCode := protocol.CodeUnavailable
				if request == read {
					expectedCode = protocol.CodeOverloaded // Its retry time keeps the client from dialing the other replicas.
				}
				err := c.call(target.client, route, request, new(wire.Empty))
				for attempt := 0; request == read && isSpeedRefusal(err) && attempt < 3; attempt++ {
					err = c.call(target.client, route, request, new(wire.Empty))
				}
				if refusal, found := errors.AsType[*protocol.Error](err); !found || refusal.Code != expectedCode || (refusal.RetryAfter > 0) != (request == read) {
					t.Errorf("%s has error %v without a quorum; expected status %d", route, err, expectedCode)
				}
			})
		}
	}
	calls.Wait()
	for _, target := range c.replicas {
		if size, cosignedSize := c.getStatus(target).Size, c.aggregators[1].head.Load().Size; size > cosignedSize {
			t.Errorf("a replica has a checkpoint of size %d; a quorum has cosigned only size %d", size, cosignedSize)
		}
	}
	c.aggregators[0].isDown.Store(false)
	if !c.writeConfirmed(c.replicas[3], write.Writes[0]) {
		t.Error("the repeated write is not confirmed")
	}
}

func TestUnconfirmedViewIsConfirmedOnceAQuorumCosigns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, signUnconfirmed)
	c.requireConfirmationsWithOneAggregatorDown(t)
	c.aggregators[1].isDown.Store(true)
	target, detached := c.replicas[3], new(protocol.DetachedConfirmation)
	_, view, isConfirmed := c.readConfirmed(target, "0")
	if isConfirmed {
		t.Fatal("a read is confirmed with two aggregators down")
	}
	requireCode(t, c.call(target.client, protocol.RouteConfirmation, &view, detached), protocol.CodeUnavailable)
	families, err := target.running.node.Registry.Gather()
	testutil.RequireNoError(t, err)
	if !regexp.MustCompile(`"unconfirmed"\s*}\s*counter:\s*{value:\s*[1-9]`).MatchString(fmt.Sprint(families)) {
		t.Error("the metrics count no unconfirmed response")
	}

	leader, _ := c.findLeader()
	c.stop(leader)
	c.aggregators[0].isDown.Store(false)
	waitUntil(t, "the earlier view is confirmed under a new leader", func() bool { return c.call(target.client, protocol.RouteConfirmation, &view, detached) == nil })
	if detached.View.Head() != view || !c.verifyConfirmation(detached.View, &detached.Confirmation) {
		t.Errorf("confirmation is of view %v; expected %v", detached.View.Head(), view)
	}
	cached := new(protocol.DetachedConfirmation)
	testutil.RequireNoError(t, c.call(target.client, protocol.RouteConfirmation, &view, cached))
	if cached.View.Head() != view || !c.verifyConfirmation(cached.View, &cached.Confirmation) {
		t.Errorf("second confirmation is of view %v; expected %v", cached.View.Head(), view)
	}
	view.Root[0] ^= 1
	requireCode(t, c.call(target.client, protocol.RouteConfirmation, &view, detached), protocol.CodeUnavailable)
}

func TestStreamCarriesSmallValuesOnly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	var streamedValues sync.Map
	c.aggregators[0].inspect.Store(new(func(request *api.CosignRequest) {
		page := request.Page
		if _, err := page.Proof.Verify(page.GetProposal().Head); err != nil && len(page.Entries) > 0 {
			t.Errorf("page from index %d: %v", request.Start, err)
		}
		for offset, entry := range page.Entries {
			streamedValues.Store(fmt.Sprintf("%d %x", request.Start+uint64(offset), []byte(entry)), bytes.Clone(page.Values[offset]))
		}
	}))
	for _, value := range [][]byte{make([]byte, 10), make([]byte, directory.MaxInlineValueBytes+1)} {
		holder := (&session{cluster: c}).requireWrite(c.replicas[0], c.makeOwnerWrite(fmt.Sprint(len(value)), 1, value))
		var streamed []byte
		waitUntil(t, "the entry is streamed", func() bool {
			stored, found := streamedValues.Load(fmt.Sprintf("%d %x", holder.Index, wire.Encode(&holder.Entry)))
			streamed, _ = stored.([]byte)
			return found
		})
		if len(value) > directory.MaxInlineValueBytes {
			if certificate, err := api.DecodeCertificate(streamed); err != nil || certificate.ValueBytes != uint64(len(value)) {
				t.Errorf("the stream has %d bytes with error %v; expected the certificate of a value of %d bytes", len(streamed), err, len(value))
			}
		} else if !bytes.Equal(streamed, value) {
			t.Errorf("the stream has value %x; expected %x", streamed, value)
		}
	}
}
