package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// Broadcast as Envelope.To addresses every validator, the sender included.
const Broadcast = -1

// DefaultRetainedBlocks is the default of Config.RetainedBlocks.
const DefaultRetainedBlocks = 512

// ErrFinalityConflict halts a validator whose final block the other validators have abandoned.
var ErrFinalityConflict = errors.New("a reorganization is deeper than the final block")

// Config holds the parameters of [New].
type Config struct {
	Genesis     *protocol.Genesis
	Key         *protocol.PrivateKey
	Application api.Application
	Storage     Storage
	// Cache may be nil or shared between cores.
	Cache *protocol.SignatureCache
	// StartSlot is the slot that the clock shows. The core proposes and votes only for blocks in later slots.
	StartSlot uint64
	// Incarnation must exceed the Heads.Sequence of every earlier run, as the
	// time in microseconds does. It also marks replies to this run's queries.
	Incarnation uint64
	// RetainedBlocks is the number of blocks kept below the final one.
	RetainedBlocks uint64
	// Limits is DefaultLimits if it is zero.
	Limits Limits
}

// Envelope is a message for the validator at index To, or for [Broadcast].
type Envelope struct {
	To      int
	Message *Message
}

// Effects is the work that the caller must do after a step.
type Effects struct {
	// Messages may be sent at once.
	Messages []Envelope
	// Writes must be applied atomically, after those of earlier steps. A crash
	// may lose the batches that follow the last sync.
	Writes effect.Writes
	// Sync requires that all writes so far become durable.
	Sync bool
	// MessagesAfterSync must not be sent before the sync has completed.
	MessagesAfterSync []Envelope
}

// Core is one validator.
type Core struct {
	config   Config
	genesis  *protocol.Genesis
	ledgerID protocol.Hash
	index    int
	slot     uint64
	// sequence increases whenever the result of GetHeads changes.
	sequence uint64
	effects  Effects
	err      error

	tree     tree
	votes    voteState
	mempool  mempool
	peers    []peerState
	recovery recoveryState
	clock    clockState
	// snapshotRecords is the frontier of the records received from snapshots.
	snapshotRecords protocol.Frontier
	endorsements    [lastTopic + 1]endorsementSet
	logStatus       logStatusState
	// upgradeDeadlineEpoch is 0 until a quorum has endorsed rules that are not active.
	upgradeDeadlineEpoch uint64

	reorganizations     []api.Reorganization
	reorganizationCount uint64
}

// New restores a core from config.Storage, which may be empty or old. The
// caller must then carry out [Core.TakeEffects].
func New(config Config) (*Core, error) {
	genesis := config.Genesis
	config.RetainedBlocks = cmp.Or(config.RetainedBlocks, DefaultRetainedBlocks)
	index := slices.IndexFunc(genesis.Validators, func(validator protocol.Endpoint) bool { return validator.PublicKey == config.Key.Public() })
	if index < 0 {
		return nil, fmt.Errorf("public key %s is not a validator in the genesis file", config.Key.Public())
	}
	c := &Core{
		config: config, genesis: genesis, ledgerID: genesis.ID(), index: index, slot: config.StartSlot, sequence: config.Incarnation,
		mempool:  newMempool(genesis.Ledger.WritesPerBlock, cmp.Or(config.Limits, DefaultLimits())),
		peers:    make([]peerState, len(genesis.Validators)),
		recovery: recoveryState{isActive: true},
		votes:    voteState{pending: make([][]pendingVote, len(genesis.Validators)), startSlot: config.StartSlot},
		clock:    clockState{slot: config.StartSlot},
	}
	for topic := range c.endorsements {
		c.endorsements[topic] = newEndorsementSet(len(genesis.Validators))
	}
	if err := c.restore(); err != nil {
		return nil, fmt.Errorf("restore the ledger: %w", err)
	}
	c.advance()
	c.requestSlotReports()
	c.queryPeers()
	c.endorseRules()
	return c, c.err
}

// Tick takes the slot that the clock shows, and does the work of a new slot.
func (c *Core) Tick(clockSlot uint64) {
	if c.StartSlot(clockSlot) {
		c.ProposeBlock(c.genesis.Ledger.WritesPerBlock)
		c.ContactPeers()
	}
}

// ContactPeers sends the periodic messages of a slot.
func (c *Core) ContactPeers() {
	c.forwardPending()
	c.requestSlotReports()
	c.queryPeers()
	c.requestLogStatusEndorsements()
	c.requestRulesEndorsement()
}

// Receive processes a message from the authenticated validator at index from.
func (c *Core) Receive(from int, message *Message) {
	if c.err != nil {
		return
	}
	c.peers[from].lastHeardSlot = c.slot
	switch {
	case message.Block != nil:
		c.receiveBlock(from, message.Block)
	case message.Vote != nil:
		c.receiveVote(from, message.Vote)
	case message.Forward != nil:
		c.receiveForward(message.Forward)
	case message.StatusQuery != nil:
		c.receiveStatusQuery(from, message.StatusQuery)
	case message.StatusReply != nil:
		c.receiveStatusReply(from, message.StatusReply)
	case message.SyncRequest != nil:
		c.receiveSyncRequest(from, message.SyncRequest)
	case message.Blocks != nil:
		c.receiveBlocks(from, message.Blocks)
	case message.Snapshot != nil:
		c.receiveSnapshot(from, message.Snapshot)
	case message.Endorsement != nil:
		c.receiveEndorsement(from, message.Endorsement)
	case message.SlotReport != nil:
		c.receiveSlotReport(from, message.SlotReport)
	}
}

// TakeEffects returns and clears the effects of the steps since the last call.
func (c *Core) TakeEffects() Effects {
	effects := c.effects
	c.effects = Effects{}
	return effects
}

// Err returns the error that halted the core, or nil. A halted core ignores all input.
func (c *Core) Err() error { return c.err }

// advance applies fork choice, finality and the voting rule to the current blocks and certificates.
func (c *Core) advance() {
	c.advancePastProvenSlot()
	c.setTip(c.chooseTip())
	c.requeueOrphans()
	c.advanceFinal()
	c.updateLogStatus()
	c.checkRecovery()
	c.castVotes()
}

func (c *Core) halt(err error) { c.err = cmp.Or(c.err, err) }

func (c *Core) send(to int, message *Message) {
	c.effects.Messages = append(c.effects.Messages, Envelope{To: to, Message: message})
}

func (c *Core) verifySignature(validator int, statement []byte, signature protocol.Signature) bool {
	return c.config.Cache.Verify(c.genesis.Validators[validator].PublicKey, statement, signature)
}

// subtractSaturating returns value-decrement, or 0 if that is negative.
func subtractSaturating(value, decrement uint64) uint64 { return value - min(value, decrement) }
