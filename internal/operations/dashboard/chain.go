package dashboard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// chainHeights is the number of heights below the tip that the page shows.
	chainHeights = 64
	// maxValidatorBlocks bounds what one validator's report adds.
	maxValidatorBlocks = 3 * chainHeights
	maxOrphans         = 64
)

// chain is the union of the validators' recent blocks.
type chain struct {
	// Blocks ascend by height.
	Blocks []block `json:"blocks"`
	// Orphans are the transactions of the side branches among Blocks.
	Orphans             []orphan `json:"orphans"`
	ValidatorCount      int      `json:"validator_count"`
	ReadyValidatorCount int      `json:"ready_validator_count"`
	// The totals are the largest that a validator has counted since it started.
	OrphanedCount uint64 `json:"orphaned_count"`
	RepostedCount uint64 `json:"reposted_count"`
}

type block struct {
	Height    uint64        `json:"height"`
	Hash      protocol.Hash `json:"hash"`
	Parent    protocol.Hash `json:"parent"`
	Leader    int           `json:"leader"`
	Canonical bool          `json:"canonical"`
	Writes    uint64        `json:"writes"`
	Kinds     []string      `json:"kinds"`
}

type transaction struct {
	Hash protocol.Hash `json:"hash"`
	Kind string        `json:"kind"`
}

type orphan struct {
	transaction
	Height uint64 `json:"height"`
	// RepostedHeight is that of the canonical block with the same transaction, or 0.
	RepostedHeight uint64 `json:"reposted_height,omitempty"`
}

func (d *dashboard) addBlocks(blocks []api.SeenBlock) {
	for _, seen := range blocks {
		seenTransactions := seen.Transactions[:min(uint64(len(seen.Transactions)), d.genesis.Ledger.WritesPerBlock)]
		transactions := make([]transaction, len(seenTransactions))
		for index, encoded := range seenTransactions {
			transactions[index] = transaction{Hash: protocol.HashBytes(encoded), Kind: getTransactionKind(encoded)}
		}
		d.transactions.Add(seen.Header.Hash(), transactions)
	}
}

func getTransactionKind(encoded []byte) string {
	var decoded protocol.Transaction
	switch err := wire.Decode(encoded, &decoded); {
	case api.IsUpgrade(encoded):
		return "upgrade"
	case err != nil:
		return "malformed"
	case decoded.Evidence != nil:
		return "evidence"
	case decoded.Bundle != nil:
		return "bundle"
	case decoded.DirectAttestation != nil:
		return "attestation"
	case decoded.Commitment != nil:
		return "commitment"
	case decoded.CrossCheck != nil:
		return "cross-check"
	case decoded.Report != nil:
		return "report"
	}
	return "configuration"
}

// fetchStatuses returns the report of each validator, or nil for one that does not answer.
func (d *dashboard) fetchStatuses(ctx context.Context, tipHeight uint64) []*api.Status {
	request := api.StatusRequest{FromHeight: new(tipHeight - min(tipHeight, chainHeights))}
	statuses := make([]*api.Status, len(d.genesis.Validators))
	var calls sync.WaitGroup
	for validator := range statuses {
		calls.Go(func() {
			if status, err := d.ledger.GetStatus(ctx, validator, request); err == nil {
				statuses[validator] = status
			}
		})
	}
	calls.Wait()
	return statuses
}

// buildChain merges statuses. The canonical branch passes through tipHash, for which more than a third of the validators vouch.
func (d *dashboard) buildChain(tipHash protocol.Hash, statuses []*api.Status) chain {
	result := chain{ValidatorCount: len(statuses)}
	blocks := map[protocol.Hash]*block{}
	for _, status := range statuses {
		if status == nil || status.Recovering {
			continue
		}
		result.ReadyValidatorCount++
		result.OrphanedCount = max(result.OrphanedCount, status.OrphanedTransactions)
		result.RepostedCount = max(result.RepostedCount, status.ReincludedTransactions)
		for _, reported := range status.Blocks[max(0, len(status.Blocks)-maxValidatorBlocks):] {
			blocks[reported.Hash] = &block{Height: reported.Height, Hash: reported.Hash, Parent: reported.Parent, Leader: reported.Leader, Writes: reported.Writes}
		}
	}
	for current := blocks[tipHash]; current != nil && !current.Canonical; current = blocks[current.Parent] {
		current.Canonical = true
	}
	for _, current := range slices.SortedFunc(maps.Values(blocks), func(left, right *block) int {
		return cmp.Or(cmp.Compare(left.Height, right.Height), slices.Compare(left.Hash[:], right.Hash[:]))
	}) {
		if current.Parent == tipHash { // it was produced after tipHash was chosen
			current.Canonical, tipHash = true, current.Hash
		}
		transactions, _ := d.transactions.Get(current.Hash)
		for _, included := range transactions {
			if !slices.Contains(current.Kinds, included.Kind) {
				current.Kinds = append(current.Kinds, included.Kind)
			}
		}
		result.Blocks = append(result.Blocks, *current)
	}
	result.Orphans = d.listOrphans(result.Blocks)
	return result
}

func (d *dashboard) listOrphans(blocks []block) (orphans []orphan) {
	canonicalHeights := map[protocol.Hash]uint64{}
	for _, current := range blocks {
		transactions, _ := d.transactions.Get(current.Hash)
		for _, included := range transactions {
			if current.Canonical {
				canonicalHeights[included.Hash] = current.Height
			} else {
				orphans = appendBounded(orphans, orphan{transaction: included, Height: current.Height}, maxOrphans)
			}
		}
	}
	for index := range orphans {
		orphans[index].RepostedHeight = canonicalHeights[orphans[index].Hash]
	}
	return orphans
}
