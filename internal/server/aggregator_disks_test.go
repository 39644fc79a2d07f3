package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// isRefusedForSpace sends write, which must either apply or be refused with errAggregatorDisks.
func (c *testCluster) requireResults(target *testReplica, writes ...protocol.WriteWithValue) []protocol.WriteResult {
	c.Helper()
	return retryTimeouts(c, func() ([]protocol.WriteResult, error) {
		var response protocol.WriteResponse
		err := c.call(target.client, protocol.RouteWrite, &protocol.WriteRequest{Writes: writes}, &response)
		return response.Results, err
	})
}

func (c *testCluster) isRefusedForSpace(target *testReplica, write protocol.WriteWithValue) bool {
	c.Helper()
	refusal := c.requireResults(target, write)[0].Refusal
	if refusal != nil && (refusal.Error.Code != protocol.CodeNoSpace || refusal.Error.Error() != errAggregatorDisks.Error()) {
		c.Fatalf("version %d has refusal %+v; expected a lack of space", write.Write.Version, refusal)
	}
	return refusal != nil
}

func TestGrowthIsRefusedWhileAggregatorDisksAreLow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	target, client, keyCount := c.replicas[0], &session{cluster: c}, 0
	isRefused := func(write protocol.WriteWithValue) bool { return c.isRefusedForSpace(target, write) }
	isNewKeyRefused := func() bool { keyCount++; return isRefused(c.makeOwnerWrite(fmt.Sprint(keyCount), 1, []byte("value"))) }
	makeDeletion := func(version uint64) protocol.WriteWithValue { return c.makeOwnerWrite("key", version, nil) }
	stored := c.makeOwnerWrite("key", 1, []byte("value"))
	client.requireWrite(target, stored)
	client.requireWrite(target, c.makeOwnerWrite("replaced", 1, []byte("value")))

	c.aggregators[0].isDiskLow.Store(true)
	for deadline := time.Now().Add(4 * diskPollInterval); time.Now().Before(deadline); {
		if isNewKeyRefused() {
			t.Fatal("one aggregator of four has stopped the writes")
		}
	}
	c.aggregators[1].isDiskLow.Store(true)
	waitUntil(t, "a new key is refused", isNewKeyRefused)
	if !isRefused(c.makeOwnerWrite("key", 2, makeLargeValue("value"))) || !isRefused(makeDeletion(3)) {
		t.Error("a large put or a deletion of a future version was accepted")
	}
	client.requireValue(target, "key", []byte("value"))
	client.requireWrite(target, stored) // A repeated write gets its receipt.
	client.requireWrite(target, c.makeOwnerWrite(directory.QuotaKey, 1, []byte("1 GiB")))
	if results := c.requireResults(target, c.makeOwnerWrite("other", 1, []byte("value")), makeDeletion(2)); results[0].Refusal == nil || results[1].Holder == nil {
		t.Errorf("a put and a deletion in one request have the results %+v; expected a refusal and a receipt", results)
	}
	client.requireWrite(target, c.makeOwnerWrite("other", 1, nil)) // This cancels the refused put.

	makeReplacement := func(version, content uint64) protocol.WriteWithValue {
		return c.makeOwnerWrite("replaced", version, fmt.Append(make([]byte, directory.MaxInlineValueBytes-10), content))
	}
	version := uint64(2)
	client.requireWrite(target, makeReplacement(version, version))
	for next := makeReplacement(version+1, version+1); !isRefused(next); next = makeReplacement(version+1, version+1) {
		client.requireWrite(target, next)
		if version++; version*directory.MaxInlineValueBytes > 2*replacementBurstBytes {
			t.Fatal("the replacements have no limit")
		}
	}
	if isRefused(makeReplacement(version+1, version)) {
		t.Error("the cancellation of a refused replacement was refused")
	}

	c.aggregators[1].isDiskLow.Store(false)
	waitUntil(t, "a new key is accepted", func() bool { return !isNewKeyRefused() })
}

func TestUnchangedWritesAreLimitedWhileAggregatorDisksAreLow(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for name, value := range map[string][]byte{"put": make([]byte, directory.MaxInlineValueBytes), "deletion": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 0)
			target, client, key := c.replicas[0], &session{cluster: c}, strings.Repeat("k", protocol.MaxKeyBytes)
			stored := c.makeOwnerWrite(key, 1, value)
			client.requireWrite(target, stored)
			reportLowDisks(t, client, stored)
			for version := uint64(2); int(version)*(len(key)+len(value)) < 2*signerCancellationBurstBytes; version++ {
				if c.isRefusedForSpace(target, c.makeOwnerWrite(key, version, value)) {
					if version == 2 {
						t.Fatal("the first unchanged write was refused")
					}
					if value != nil {
						client.requireWrite(target, c.makeOwnerWrite(key, version, nil))
					}
					return
				}
			}
			t.Fatal("the unchanged writes have no limit")
		})
	}
}

func TestCancellationsAreLimitedPerSignerAndInTotal(t *testing.T) {
	t.Parallel()
	var limiter cancellationLimiter
	now := time.Now()
	allowBurst := func(signer byte, registrationVersion uint64) bool {
		return limiter.allowWrite(now, &protocol.Write{Signer: protocol.PublicKey{signer}, RegistrationVersion: registrationVersion}, signerCancellationBurstBytes)
	}
	for signer := range byte(totalCancellationBurstBytes / signerCancellationBurstBytes) {
		if !allowBurst(signer, 1) || allowBurst(signer, 1) {
			t.Fatalf("publisher %d did not get exactly one burst", signer)
		}
	}
	if allowBurst(254, 1) || !allowBurst(255, 0) {
		t.Error("expected the total limit to refuse a further publisher, and not the owner")
	}
	if now = now.Add(time.Hour); !allowBurst(0, 1) {
		t.Error("a publisher is still refused after an hour")
	}
}

// reportLowDisks makes two aggregators report low space, and repeats stored until replica 0 has polled them.
func reportLowDisks(t *testing.T, client *session, stored protocol.WriteWithValue) {
	t.Helper()
	target := client.cluster.replicas[0]
	client.cluster.aggregators[0].isDiskLow.Store(true)
	client.cluster.aggregators[1].isDiskLow.Store(true)
	waitUntil(t, "the replica knows of the low disks", func() bool {
		client.requireWrite(target, stored)
		return target.running.aggregatorDisks.areLow.Load()
	})
}
