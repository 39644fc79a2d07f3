package mockprovider

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const convictionDeadline = 10 * time.Second

// finalRecord is a record with the time and tip height at which it was seen as final.
type finalRecord struct {
	protocol.Record
	finalTime time.Time
	tipHeight uint64
}

func (c *cluster) followLedger() {
	c.ledger = must(rpc.NewClient(c.genesis, rpc.Options{}))
	c.Cleanup(c.ledger.Close)
	c.runInBackground(func(ctx context.Context) error {
		return c.ledger.FollowStates(ctx, func(update rpc.Update) {
			c.tip.Store(&must(contract.DecodeState(update.Tip.State)).Logs[0])
			c.tipHeight.Store(update.Tip.Header.Height)
		})
	})
	c.runInBackground(func(ctx context.Context) error {
		return c.ledger.FollowRecords(ctx, 0, func(final api.Record) error {
			record := finalRecord{finalTime: time.Now(), tipHeight: c.tipHeight.Load()}
			err := wire.Decode(final.Data, &record.Record)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.records = append(c.records, record)
			return err
		})
	})
	c.waitForHeight(1)
}

func (c *cluster) getEpoch() uint64 { return c.genesis.Ledger.EpochAt(c.tipHeight.Load()) }

func (c *cluster) waitForHeight(height uint64) {
	c.waitUntil(fmt.Sprint("height ", height), func() bool { return c.tipHeight.Load() >= height })
}

func (c *cluster) sealTransaction(transaction protocol.Transaction, key *protocol.PrivateKey) []byte {
	return transaction.Seal(c.cosigners.Ledger, c.cosigners.Log.ID, key)
}

// submitToAll reports whether any validator accepted transaction.
func (c *cluster) submitToAll(ctx context.Context, transaction protocol.Transaction, key *protocol.PrivateKey) (isAccepted bool) {
	sealed := c.sealTransaction(transaction, key)
	for validator := range c.genesis.Validators {
		isAccepted = c.ledger.SubmitTo(ctx, validator, sealed) == nil || isAccepted
	}
	return isAccepted
}

func (c *cluster) waitForRecord(description string, matches func(finalRecord) bool) (record finalRecord) {
	c.Helper()
	c.waitUntil(description, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		index := slices.IndexFunc(c.records, matches)
		if index >= 0 {
			record = c.records[index]
		}
		return index >= 0
	})
	return record
}

// requireConviction waits for a conviction, and then for one that names key unless that is empty.
func (c *cluster) requireConviction(cheatTime time.Time, key string) {
	c.Helper()
	first := c.waitForRecord("a conviction", func(record finalRecord) bool {
		return record.Conviction != nil || (*isFull && record.Verdict != nil && record.Verdict.Outcome == protocol.Unverified)
	})
	if first.Conviction == nil {
		c.Fatalf("epoch %d is unverified; expected a conviction", first.Verdict.Epoch)
	}
	testutil.RequireNoError(c, c.cosigners.Log.VerifyEvidence(&first.Conviction.Evidence))
	delay := first.finalTime.Sub(cheatTime).Round(time.Millisecond)
	c.Logf("%s is final after %v", first.Conviction.Evidence.Kind(), delay)
	if *isFull && delay > convictionDeadline {
		c.Errorf("the conviction took %v; expected at most %v", delay, convictionDeadline)
	}
	c.waitForRecord("a conviction that names "+key, func(record finalRecord) bool {
		if record.Conviction == nil {
			return false
		}
		served, _ := record.Conviction.Evidence.Observations()
		return key == "" || (served != nil && served.Key == key)
	})
}

// requireVerdict checks the outcome of epoch, which must be final within 2 epochs of its first block.
func (c *cluster) requireVerdict(epoch uint64, expected ...protocol.Outcome) {
	c.Helper()
	record := c.waitForRecord(fmt.Sprint("the verdict of epoch ", epoch), func(record finalRecord) bool { return record.Verdict != nil && record.Verdict.Epoch == epoch })
	blockCount := record.tipHeight - epoch*c.genesis.Ledger.EpochBlocks
	c.Logf("epoch %d is %s, final %d blocks after its start", epoch, record.Verdict.Outcome, blockCount)
	if !slices.Contains(expected, record.Verdict.Outcome) {
		c.Errorf("epoch %d is %s; expected one of %v", epoch, record.Verdict.Outcome, expected)
	}
	if limit := 2 * c.genesis.Ledger.EpochBlocks; *isFull && blockCount > limit {
		c.Errorf("the verdict of epoch %d took %d blocks; expected at most %d", epoch, blockCount, limit)
	}
}
