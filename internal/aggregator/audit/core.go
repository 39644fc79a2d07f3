// Package audit is the aggregator's deterministic core. It assigns
// acknowledgment epochs, tracks the views that are not in the replayed log,
// builds evidence, cosigns, and derives the transactions that the ledger's tip lacks.
//
// It has no clock, disk, network or goroutine. Its owner calls event methods,
// then [Core.TakeEffects], and makes Effects.Writes durable before it sends
// anything that the core returned since the previous call.
package audit

import (
	"cmp"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

// LogStatus describes the replayed log.
type LogStatus struct {
	// Size counts the entries, which are all valid and durable.
	Size uint64
	// Proposal extends all Size entries and may be larger. It is zero for an empty log.
	Proposal protocol.Proposal
	// Checkpoint is the latest durable one: zero, a prefix of the log, or the head of Proposal.
	Checkpoint protocol.Checkpoint
	// ValuesSize is the largest size up to which the current values of every unsaved prefix are durable.
	ValuesSize uint64
	// OmitsValues says that this node need not hold values. ValuesSize is then Size.
	OmitsValues bool
	// FirstHashSize is the least size that HeadAt answers. It decreases as missing hashes arrive.
	FirstHashSize uint64
	// IsFetchingValues says that other nodes may still provide the values beyond ValuesSize, so they do not count as withheld.
	IsFetchingValues bool
	// IsDiskFull says that this node fetches nothing. RefusesAttestations says that it has no room for those either.
	IsDiskFull, RefusesAttestations bool
	// HasBacklog says that this node has received entries that it has not replayed.
	HasBacklog bool
}

// Log is the replayed log. It only grows, possibly during a call to the core.
// A method fails with protocol.CodeNotFound for what lies beyond the log and
// with protocol.CodePruned for what is not retained. Any other error halts the core.
type Log interface {
	GetStatus() LogStatus
	// GetCheckpointSize is a cheaper GetStatus().Checkpoint.Size.
	GetCheckpointSize() uint64
	// AddCheckpoint durably makes a checkpoint that the log contains its LogStatus.Checkpoint, unless that is larger.
	AddCheckpoint(protocol.Checkpoint) error
	// ListMissingValues returns the writes beyond the first size entries whose values are current and not durable.
	// The initial records count as the first entry. isComplete is false if there may be more.
	ListMissingValues(size uint64) (missing []MissingValue, isComplete bool)
	// LocateRecords returns the current records of keys, all at head.
	LocateRecords(keys []string) (records []api.RecordLocation, head protocol.TreeHead, err error)
	// ReadRecord returns the current record of key or nil, and the identity under which the next write is checked.
	ReadRecord(key string) (*protocol.Write, *protocol.Log, error)
	// GetActiveLog returns that identity, which has the entry format and the owner policies.
	GetActiveLog() (*protocol.Log, error)
	HeadAt(size uint64) (protocol.TreeHead, error)
	ReadNode(protocol.NodeID) (protocol.Hash, error)
	// Prove proves positions within the log under the size of a LogStatus.Checkpoint.
	Prove(size uint64, positions ...uint64) (protocol.RangeProof, error)
	// ObserveWrite returns the entry that wrote version of key, under LogStatus.Checkpoint, or ErrLookupPending.
	ObserveWrite(key string, version uint64) (*protocol.Observation, error)
	// ObserveState returns a recent record of key, under LogStatus.Checkpoint, or ErrLookupPending.
	ObserveState(key string) (*protocol.Observation, error)
}

// Config is the fixed input of a Core.
type Config struct {
	Genesis *protocol.Genesis
	// Identity verifies the server's signatures.
	Identity *protocol.Log
	Key      *protocol.PrivateKey
	Log      Log
	// SummarizeEpoch describes the attestations that are durably stored for an epoch.
	SummarizeEpoch func(epoch uint64) protocol.BundleSummary
	// ScanStored returns, in key order, the first limit stored values whose keys have prefix and are not below start.
	// It reflects the Writes of every earlier TakeEffects.
	ScanStored func(prefix, start string, limit int) ([]effect.Write, error)
	Limits     Limits
}

// Effects is the output of the events since the previous TakeEffects.
type Effects struct {
	// Writes are applied atomically. They must be durable before any other effect if Sync is set.
	Writes effect.Writes
	Sync   bool
	// Transactions are sealed and go to the ledger.
	Transactions [][]byte
	// Gossip goes to every peer, unless it is empty.
	Gossip Gossip
	// Probes go to the server; see NewProbe.
	Probes []protocol.Checkpoint
	// ProofRequests go to any holder of the log; the answers go to AddProof.
	ProofRequests []ProofRequest
	// NeedsCommitment asks for the server's latest commitment, which goes to AddCommitment.
	NeedsCommitment bool
	// Offer goes to every server, unless it is empty. It has 2f+1 cosignatures of a head without a checkpoint.
	Offer []protocol.Cosignature
	// UnconfirmedView, if set, asks every server for its confirmation, which goes to AddConfirmation.
	UnconfirmedView *protocol.TreeHead
}

// Core audits one log for one aggregator. It is not safe for concurrent use.
type Core struct {
	config     Config
	limits     Limits
	parameters protocol.LedgerParameters
	ledgerID   protocol.Hash
	self       protocol.PublicKey
	reconciler *poster.Reconciler

	// Durable state.
	suspension suspensionState
	header     header
	handover   handover
	newDisk    newDisk
	views      []*view    // ascending by size, then by root
	segments   []*segment // ascending by epoch
	bundles    []*protocol.Bundle
	evidence   []*pendingEvidence
	forced     forcedDeletions
	policy     finalPolicy

	nowMillis              uint64
	log                    LogStatus
	tip, final             *contract.LogState
	tipHeight, finalHeight uint64

	isRecovered bool
	// hasCaughtUp says that the log has had what this node may have confirmed before its start.
	hasCaughtUp bool
	peerAnswers map[protocol.PublicKey]peerAnswer
	// unwrittenViews holds, by size, the overflowed views that are still in effects.
	unwrittenViews map[uint64]view
	scan           receiptScan
	receipts       receiptIndex
	// adoptedEvidenceCount counts the evidence from adopted views in the acknowledgment epoch.
	adoptedEvidenceCount                          int
	nextProbeRoundMillis, nextRetainedProofMillis uint64
	cosigner                                      cosigner
	confirmations                                 *confirmations
	cosignedHeads                                 cosignedHeads
	// peerHeads are from after this node's start.
	peerHeads     *peerHeads
	peerProposals peerProposals
	relay         relay
	deadline      deadline
	absence       absence

	// needsReconcile says that the missing transactions may have changed.
	needsReconcile bool
	effects        Effects
	err            error
}

// New returns a recovering core. stored is the result of all earlier Effects.Writes,
// in key order. It may end before FirstOverflowKey.
func New(config Config, stored []effect.Write) (*Core, error) {
	c := &Core{
		config: config, limits: config.Limits.WithDefaults(), parameters: config.Genesis.Ledger, ledgerID: config.Genesis.ID(), self: config.Key.Public(),
		log: config.Log.GetStatus(), peerAnswers: map[protocol.PublicKey]peerAnswer{}, unwrittenViews: map[uint64]view{},
		deadline: deadline{parameters: config.Genesis.Ledger, closeTimes: map[uint64]ledgerTime{}},
	}
	c.peerHeads, c.peerProposals = newPeerHeads(c.containsHead), peerProposals{}
	c.confirmations = &confirmations{containsHead: c.containsHead, dueSizes: map[uint64]uint64{}}
	c.cosignedHeads = cosignedHeads{0: c.getCosignableHead()} // The stored log may have been cosigned in any epoch.
	c.reconciler = poster.NewReconciler(c.ledgerID, config.Identity.ID, config.Key)
	if err := c.restore(stored); err != nil {
		return nil, err
	}
	if len(stored) == 0 || c.log.Size == 0 {
		c.newDisk.isCatchingUp = true
		c.putValue(string(kindNewDisk), &c.newDisk)
	}
	return c, nil
}

// Tick sets the time, on any monotonic scale, and compares what the log has reached.
func (c *Core) Tick(nowMillis uint64) {
	c.nowMillis = nowMillis
	c.refreshLog()
	c.scanStoredReceipts()
	c.drainOverflow()
	c.examinePendingReceipts()
	c.addConflictEvidence()
	c.scheduleProbes()
	c.repeatCommitmentRequest()
	c.updateConfirmations()
	c.updateDeletions()
	c.updateCatchUp()
	c.recordPolicyLogSize()
	c.requestLastConfirmation()
}

// TakeEffects returns and clears the pending effects. After an error, which is
// a fault of the local log, the core must be discarded.
func (c *Core) TakeEffects() (Effects, error) {
	if c.needsReconcile && c.tip != nil {
		c.refreshLog()
		c.effects.Transactions = c.reconciler.Reconcile(c.tipHeight, c.finalHeight, c.listMissingTransactions())
		c.needsReconcile = false
	}
	if c.err != nil {
		return Effects{}, c.err
	}
	effects := c.effects
	c.effects = Effects{}
	clear(c.unwrittenViews)
	return effects, nil
}

func (c *Core) getEpochMillis() uint64 {
	return c.parameters.EpochBlocks * c.parameters.BlockIntervalMillis
}

// checkLogError reports whether err is nil, and records it unless it only says that data is absent.
func (c *Core) checkLogError(err error) bool {
	if err != nil && !isAbsent(err) && !IsArchived(err) {
		c.err = cmp.Or(c.err, err)
	}
	return err == nil
}

func isAbsent(err error) bool {
	return protocol.HasCode(err, protocol.CodeNotFound) || protocol.HasCode(err, protocol.CodePruned)
}

// Status is a snapshot of a Core for monitoring.
type Status struct {
	IsRecovered bool `json:"recovered"`
	// IsCatchingUp says that the node started with an empty disk, and gives no last head yet.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// IsUncertain is that of the protocol.RetireResponse that the node would give.
	IsUncertain bool `json:"last_head_uncertain,omitempty"`
	// AwaitsEveryPeer says that the node has started after a conviction, and answers no reads until its log has the last head of each peer.
	AwaitsEveryPeer     bool   `json:"awaits_every_peer,omitempty"`
	AcknowledgmentEpoch uint64 `json:"acknowledgment_epoch"`
	// OpenViewCount counts unknown and conflicting views in memory.
	OpenViewCount int `json:"open_views"`
	// OverflowEpochCount counts the epochs that have further open views on disk.
	OverflowEpochCount int    `json:"overflow_epochs"`
	BundleCount        int    `json:"pending_bundles"`
	EvidenceCount      int    `json:"pending_evidence"`
	RepostedCount      uint64 `json:"reposted_transactions"`
	// Overdue is the reason of the current overdue report for the first undecided epoch, or 0.
	Overdue protocol.Reason `json:"overdue,omitempty"`
	// IsLogBehind says that the log lacks the last heads of its peers, or for 250 ms has lacked a view or what f+1 members have cosigned.
	IsLogBehind bool `json:"log_behind"`
	// HasPeerHeads says that the log contains the last heads of 2f peers.
	HasPeerHeads bool `json:"-"`
	// LargestView is the largest open view without evidence, or zero.
	LargestView protocol.Checkpoint `json:"-"`
	// HasReceiptBudget says that AddReceipts accepts receipts that contradict nothing yet.
	HasReceiptBudget bool `json:"-"`
	// ActiveSequence is that of the latest configuration whose takeover this node has seen.
	ActiveSequence uint64 `json:"active_configuration"`
	// ForcedDeletionCount counts those that the log lacks, and WithheldKey is that of the oldest that is due.
	ForcedDeletionCount int    `json:"forced_deletions,omitempty"`
	WithheldKey         string `json:"withheld_key,omitempty"`
	// VoidedDeletionCount counts those whose signer was replaced before they applied.
	VoidedDeletionCount int `json:"voided_deletions,omitempty"`
	// PolicySuspension says how the log's owner policy differs from the ledger's, also while another suspension takes precedence.
	PolicySuspension Suspension `json:"policy_suspension,omitempty"`
}

// GetStatus returns the current status.
func (c *Core) GetStatus() Status {
	status := Status{
		IsRecovered: c.isRecovered, AcknowledgmentEpoch: c.header.epoch, OpenViewCount: len(c.views), OverflowEpochCount: len(c.segments),
		BundleCount: len(c.bundles), EvidenceCount: len(c.evidence), RepostedCount: c.reconciler.RepostedCount, HasReceiptBudget: c.hasReceiptBudget(),
		ActiveSequence: c.handover.sequence, ForcedDeletionCount: c.countDeletions(deletionValid), WithheldKey: c.findDueKey(), IsCatchingUp: c.newDisk.isCatchingUp,
		VoidedDeletionCount: c.countDeletions(deletionVoided),
	}
	if c.final != nil {
		status.PolicySuspension = c.findPolicySuspension()
	}
	next := c.searchViews(c.getCheckpointedSize() + 1)
	lacksView := next < len(c.views) && c.nowMillis >= c.views[next].addedMillis+behindDelayMillis
	status.IsUncertain = c.isRecovered && c.isLastHeadUncertain()
	status.AwaitsEveryPeer = c.isAwaitingEveryPeer()
	status.HasPeerHeads = c.isRecovered && c.hasRecoveredHeads()
	status.IsLogBehind = lacksView || c.confirmations.isLogBehind(c.nowMillis) || (c.isRecovered && !status.HasPeerHeads)
	if largest := c.includeOverflow(c.findLargestView(func(held *view) bool { return !held.hasEvidence }), c.header.epoch); largest != nil {
		status.LargestView = *largest
	}
	if len(c.deadline.reports) > 0 {
		status.Overdue = c.deadline.reports[0].Reason
	}
	return status
}
