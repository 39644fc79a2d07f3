package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxPollsPerSlot bounds the work that one faulty validator causes.
	maxPollsPerSlot  = 8
	maxRetryDelay    = 250 * time.Millisecond
	rememberedBlocks = 4 * api.MaxSeenBlocks
	// maxBlocksTimeout lets a slow link carry a full page of blocks from every validator. A repeated poll has no fewer blocks.
	maxBlocksTimeout = 32 * callTimeout
	// maxUndeliveredBytes bounds the blocks that wait for the first Update.
	maxUndeliveredBytes = 64 << 20
	// A validator's blocks are unproven, and a poster checks signatures in them. So each validator may
	// report maxReportedBlocksPerSlot full blocks per slot, after a burst for the blocks that it retains.
	maxReportedBlocksPerSlot = 3
	reportedWritesBurst      = 8 * api.MaxSeenWrites
)

// BlockState is a block and the application's encoded state after it. The
// state has been checked against the header and must not be modified.
type BlockState struct {
	Header protocol.Header
	Hash   protocol.Hash
	State  []byte
}

// Update is the ledger as a poster sees it.
type Update struct {
	// Tip is the best block that more than a third of the validators vouch for.
	// A reorganization may lower it, but never below Final.
	Tip BlockState
	// Final is the highest final block that as many vouch for. Its height never decreases.
	Final BlockState
	// FinalProof is the verified proof of Final, or nil at height 0.
	FinalProof *protocol.FinalityProof
	// Blocks were first seen since the previous Update, on any branch. A block
	// comes no later than the first Tip that contains it, unless the validators
	// had pruned it. The first Update has all retained blocks.
	Blocks []api.SeenBlock
	// IsRelayed says that only Client.AddFinalState has caused this Update.
	IsRelayed bool
}

// GetProvenFinal returns Final with its proof, or nil at height 0.
func (u *Update) GetProvenFinal() *api.FinalState {
	if u.FinalProof == nil {
		return nil
	}
	return &api.FinalState{Proof: *u.FinalProof, State: u.Final.State}
}

// startPollers long-polls every validator until ctx ends. handle runs on the
// validator's own goroutine, and gets empty heads after a failed poll.
func (c *Client) startPollers(ctx context.Context, pollers *sync.WaitGroup, first api.HeadsRequest, handle func(validator int, heads *api.Heads)) {
	interval, blockWrites := c.genesis.Ledger.BlockInterval(), int(c.genesis.Ledger.WritesPerBlock)
	for validator := range c.validators {
		pollers.Go(func() {
			limiter := rate.NewLimiter(rate.Every(interval/maxPollsPerSlot), maxPollsPerSlot)
			writeLimiter := rate.NewLimiter(rate.Limit(float64(maxReportedBlocksPerSlot*blockWrites)/interval.Seconds()), reportedWritesBurst+blockWrites)
			request, timeout := first, callTimeout
			for limiter.Wait(ctx) == nil {
				heads := new(api.Heads)
				err := c.callWireWithTimeout(ctx, timeout, validator, api.RouteHeads, &request, heads)
				if errors.Is(err, context.DeadlineExceeded) && !request.OmitsBlocks {
					timeout = min(2*timeout, maxBlocksTimeout)
				} else if len(heads.Tips) > 0 {
					timeout = max(timeout/2, callTimeout)
				}
				writeCount := countReportedWrites(heads.Blocks)
				if err != nil || writeCount > api.MaxSeenWrites+blockWrites || writeLimiter.WaitN(ctx, writeCount) != nil {
					handle(validator, new(api.Heads))
					_ = wait.Sleep(ctx, min(interval, maxRetryDelay)) // the limiter reports the end of ctx
					continue
				}
				request.Sequence = heads.Sequence
				handle(validator, heads)
			}
		})
	}
}

// countReportedWrites counts at least one write for each block and for each transaction.
func countReportedWrites(blocks []api.SeenBlock) (writeCount int) {
	for _, block := range blocks {
		if len(block.Transactions) == 0 {
			writeCount++
		}
		for _, transaction := range block.Transactions {
			writeCount += int(max(1, protocol.CountWrites(len(transaction))))
		}
	}
	return writeCount
}

func sendOrCancel[T any](ctx context.Context, channel chan<- T, value T) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}

type headsReport struct {
	validator int
	heads     *api.Heads
}

type follower struct {
	client       *Client
	tips, finals [][]protocol.Header
	seen         *simplelru.LRU[protocol.Hash, struct{}]
	update       Update
	// undeliveredBytes is the encoded size of update.Blocks.
	undeliveredBytes int
	// mismatch is set if the validators use another genesis file.
	mismatch error
}

// Follow calls handle, on the calling goroutine, whenever the tip or the final
// block changes or new blocks are seen. While handle runs, changes accumulate.
// Follow outlasts any outage. It returns ctx.Err(), or a genesis mismatch.
func (c *Client) Follow(ctx context.Context, handle func(Update)) error {
	return c.follow(ctx, api.HeadsRequest{}, handle)
}

// FollowStates is Follow without Update.Blocks, which every validator would send a copy of.
func (c *Client) FollowStates(ctx context.Context, handle func(Update)) error {
	return c.follow(ctx, api.HeadsRequest{OmitsBlocks: true}, handle)
}

func (c *Client) follow(ctx context.Context, first api.HeadsRequest, handle func(Update)) error {
	seen, err := simplelru.NewLRU[protocol.Hash, struct{}](rememberedBlocks, nil)
	if err != nil {
		return err
	}
	f := &follower{client: c, seen: seen, tips: make([][]protocol.Header, len(c.validators)), finals: make([][]protocol.Header, len(c.validators))}
	var pollers sync.WaitGroup
	defer pollers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reports := make(chan headsReport, len(c.validators))
	c.startPollers(ctx, &pollers, first, func(validator int, heads *api.Heads) { sendOrCancel(ctx, reports, headsReport{validator, heads}) })
	for {
		relayed, relayedChanged := c.relayedFinal.Watch()
		f.addQueuedReports(reports)
		hasNewBlock := f.refreshBlocks(ctx)
		if f.mismatch != nil {
			return f.mismatch
		}
		hasChanged := hasNewBlock || len(f.update.Blocks) > 0
		if f.update.IsRelayed = !hasChanged; relayed != nil && relayed.Proof.Header.Height > f.update.Final.Header.Height {
			f.setFinal(relayed.Proof.Header, relayed)
			if hasChanged = true; f.update.Tip.Hash == (protocol.Hash{}) {
				f.update.Tip = f.update.Final
			}
		}
		if f.update.Final.Hash != (protocol.Hash{}) && f.update.Tip.Hash != (protocol.Hash{}) && hasChanged {
			handle(f.update)
			f.update.Blocks, f.undeliveredBytes = nil, 0
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-relayedChanged:
		case report := <-reports:
			f.addReport(report)
		}
	}
}

// AddFinalState verifies a final block that another node than a validator has sent. Every follower of c adopts it unless it has a later one.
func (c *Client) AddFinalState(final *api.FinalState) error {
	if err := final.Verify(c.genesis, c.cache); err != nil {
		return err
	}
	c.relayedFinal.Update(func(known **api.FinalState) {
		if *known == nil || final.Proof.Header.Height > (*known).Proof.Header.Height {
			*known = final
		}
	})
	return nil
}

// addQueuedReports also takes the reports of the pollers that wait for the full channel, which are the newest.
func (f *follower) addQueuedReports(reports <-chan headsReport) {
	for range cap(reports) + len(f.tips) {
		select {
		case report := <-reports:
			f.addReport(report)
		default:
			return
		}
	}
}

func (f *follower) addReport(report headsReport) {
	f.tips[report.validator], f.finals[report.validator] = report.heads.Tips, report.heads.Finals
	for _, block := range report.heads.Blocks {
		// The key covers the transactions, so a truncated copy cannot suppress the complete one.
		encoded := wire.Encode(&block)
		if key := protocol.HashBytes(encoded); !f.seen.Contains(key) && f.undeliveredBytes < maxUndeliveredBytes {
			f.seen.Add(key, struct{}{})
			f.update.Blocks, f.undeliveredBytes = append(f.update.Blocks, block), f.undeliveredBytes+len(encoded)
		}
	}
}

// refreshBlocks reports whether the final block or the tip has changed. After a failed fetch, the next report retries.
// The fetches overlap, because a poster makes one overdue report for each tip that it sees, and that counts only within 4 blocks.
func (f *follower) refreshBlocks(ctx context.Context) bool {
	var final *api.FinalState
	var finalHeader protocol.Header
	var fetch sync.WaitGroup
	fetch.Go(func() { finalHeader, final = f.fetchNewFinal(ctx) })
	tip := f.fetchNewTip(ctx)
	if fetch.Wait(); final != nil {
		f.setFinal(finalHeader, final)
	}
	if tip == nil || tip.Header.Height < f.update.Final.Header.Height {
		return final != nil
	}
	f.update.Tip = *tip
	return true
}

// fetchNewFinal returns a nil state unless the final block has advanced.
func (f *follower) fetchNewFinal(ctx context.Context) (protocol.Header, *api.FinalState) {
	header, witnesses := api.ChooseHeader(f.finals, f.client.genesis.GetValidatorWitnessCount())
	if witnesses == nil || (f.update.Final.Hash != protocol.Hash{} && header.Height <= f.update.Final.Header.Height) {
		return header, nil
	}
	final, err := callWitnesses(ctx, f.client, witnesses, func(ctx context.Context, validator int) (*api.FinalState, error) {
		return f.client.fetchFinalState(ctx, validator, &header)
	})
	if err != nil {
		if f.update.Final.Hash == (protocol.Hash{}) {
			f.mismatch = f.client.CompareGenesis(ctx).Err()
		}
		return header, nil
	}
	return header, final
}

func (f *follower) setFinal(header protocol.Header, final *api.FinalState) {
	f.update.Final = BlockState{Header: header, Hash: header.Hash(), State: final.State}
	if header.Height > 0 {
		f.update.FinalProof = &final.Proof
	}
	if f.update.Tip.Hash != (protocol.Hash{}) && f.update.Tip.Header.Height <= header.Height {
		f.update.Tip = f.update.Final
	}
}

// fetchNewTip returns nil unless the tip has changed.
func (f *follower) fetchNewTip(ctx context.Context) *BlockState {
	header, witnesses := api.ChooseHeader(f.tips, f.client.genesis.GetValidatorWitnessCount())
	if witnesses == nil || header == f.update.Tip.Header || header.Height < f.update.Final.Header.Height {
		return nil
	}
	state := f.update.Tip.State
	if header.StateRoot != f.update.Tip.Header.StateRoot {
		var err error
		state, err = callWitnesses(ctx, f.client, witnesses, func(ctx context.Context, validator int) ([]byte, error) {
			return f.client.fetchState(ctx, validator, &header)
		})
		if err != nil {
			return nil
		}
	}
	return &BlockState{Header: header, Hash: header.Hash(), State: state}
}

// callWitnesses returns the first successful result.
func callWitnesses[T any](ctx context.Context, c *Client, witnesses []int, fetch func(ctx context.Context, validator int) (T, error)) (T, error) {
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	return newCall(c, witnesses, fetch).GetFirst(ctx)
}

func (c *Client) fetchState(ctx context.Context, validator int, header *protocol.Header) ([]byte, error) {
	hash := header.Hash()
	state, err := c.call(ctx, validator, api.RouteState, hash[:])
	if err != nil {
		return nil, err
	}
	return state, api.CheckState(header, state)
}

// fetchFinalState returns the verified state and proof of header. Height 0 has no proof.
func (c *Client) fetchFinalState(ctx context.Context, validator int, header *protocol.Header) (_ *api.FinalState, err error) {
	final := new(api.FinalState)
	if header.Height == 0 {
		final.State, err = c.fetchState(ctx, validator, header)
		return final, cmp.Or(protocol.CheckLedgerID(c.genesis.ID(), header.Parent), err)
	}
	hash := header.Hash()
	if err := c.callWire(ctx, validator, api.RouteFinal, &hash, final); err != nil {
		return nil, err
	}
	if final.Proof.Header != *header {
		return nil, fmt.Errorf("validator %d sent the proof of another block than %s", validator, hash)
	}
	return final, final.Verify(c.genesis, c.cache)
}
