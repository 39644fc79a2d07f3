package session

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// Never is the time of an event that is not planned.
const Never = time.Duration(math.MaxInt64)

// ErrLogReplaced ends a call whose log has a successor. The driver starts the operation again.
var ErrLogReplaced = errors.New("a successor has replaced the log")

// Limits holds the bounds and delays of a Core.
type Limits struct {
	// MaxAttestations stops new attestations while so many are not covered. The session then grows instead.
	MaxAttestations int
	// Calls are refused beyond these two bounds, which only a client that cannot attest reaches.
	MaxUnattestedViews      int
	MaxUnattestedOperations uint64
	// MaxSeenKeys bounds the keys whose latest version the client remembers. Beyond it, the older half is evicted.
	MaxSeenKeys int
	// At MaxKeptReceipts, calls get PolicyRequire and keep no receipt, so no stale read reaches the application without evidence.
	MaxKeptReceipts int
	// MaxOfferedReceipts bounds the receipts that are kept after a report has delivered them.
	MaxOfferedReceipts int
	// UrgentReceipts is the number of receipts at which the client asks for a confirmation without ConfirmationDelay.
	UrgentReceipts int
	// ConfirmationDelay and ReportDelay are the times from the oldest unconfirmed
	// operation to its ConfirmationQuery and its report, if no call waits.
	ConfirmationDelay, ReportDelay time.Duration
	// MaxJitter bounds a random time that is added to both delays.
	MaxJitter time.Duration
}

// DefaultLimits must not be modified. ReportDelay and MaxJitter total less than protocol.ViewQueryDeadline.
var DefaultLimits = Limits{
	MaxAttestations: 64, MaxUnattestedViews: 1024, MaxUnattestedOperations: protocol.MaxAttestedOperations / 2,
	MaxOfferedReceipts: protocol.MaxUploadedReceipts, UrgentReceipts: 256, MaxKeptReceipts: 1 << 14, MaxSeenKeys: 1 << 16,
	ConfirmationDelay: 400 * time.Millisecond, ReportDelay: 1150 * time.Millisecond, MaxJitter: 200 * time.Millisecond,
}

// Config configures a Core.
type Config struct {
	Ledger *protocol.LedgerParameters
	Limits *Limits
	// GenerateHash is the only source of randomness.
	GenerateHash func() protocol.Hash
	// SelectFirstMember, if set, returns the index in group of the aggregator that gets the first report. Otherwise that is random.
	SelectFirstMember func(group protocol.AggregatorGroup) int
	// Key, if set, signs every attestation. Otherwise each has its own key, which derives from the secret KeySeed.
	Key     *protocol.PrivateKey
	KeySeed protocol.Hash
	// MaxReceipts, if positive, bounds all receipts, offered or not. If it is negative, none is kept.
	MaxReceipts int
	// IsDurable enables TakeChanges.
	IsDurable bool
	// OriginUnixMillis is the wall-clock time at which the Core's time is 0.
	OriginUnixMillis int64
	// BoundaryOffset, from 0 to 1, is the share of the maximum delay after a boundary with which a confirmed session attests.
	BoundaryOffset float64
	// ManualAttestation turns the schedule and the retries off.
	ManualAttestation bool
	// ContinueAfterViolation keeps calls working on a log that is convicted, conflicting, retired or unverified.
	ContinueAfterViolation bool
}

// Effects is the work that the events since the previous TakeEffects ask for. Each request needs its result, also after a failure.
type Effects struct {
	// FinishedCalls had to wait after ReceiveResponse, and now have their outcome.
	FinishedCalls []*Call
	// QueryStatus asks for the log's status from more than a third of the validators: UpdateLog, then FinishStatusQuery.
	QueryStatus bool
	// ConfirmationQueries go to the provider: FinishConfirmationQuery.
	ConfirmationQueries []*ConfirmationQuery
	// ViolationQueries go to the provider: FinishViolationQuery.
	ViolationQueries []*ViolationQuery
	// Reports go to the aggregators: FinishReport.
	Reports []*ReportRequest
	// MayResumeReads says that a read which got ErrReadsPaused should start again.
	MayResumeReads bool
	// BoundaryQuery asks for the epoch boundary: FinishBoundaryQuery.
	BoundaryQuery *BoundaryQuery
	// LinkQueries ask any holder of the log for a proof: FinishLinkQuery.
	LinkQueries []*LinkQuery
	// Deliveries start after the changes are committed: FinishDelivery.
	Deliveries []*Delivery
	// TickAt is the time of the next Tick, or Never.
	TickAt time.Duration
}

// Core is the session state of one client. It is not safe for concurrent use.
type Core struct {
	config   Config
	log      *LogStatus
	state    State
	isClosed bool

	confirmation confirmationState
	reporter     reporter
	readPause    readPause
	schedule     schedule
	// calls wait for their outcome.
	calls []*Call
	// receipts belong to views that are not confirmed, oldest first.
	receipts    []receipt
	seenRecords map[keyDigest]seenRecord
	// attestations are signed and not known to be covered.
	attestations []*Attestation
	// retryAt is when attestations are delivered again.
	retryAt time.Duration

	// effects is nil while there are none.
	effects        *Effects
	changes        []Change
	isStateChanged bool
	storedFacts    *Facts
}

// New returns the core of a client without views.
func New(config Config, log *LogStatus) *Core {
	c := &Core{
		config: config, log: log, state: State{Log: log.ID, FirstOperation: 1, OldestOperation: 1}, seenRecords: map[keyDigest]seenRecord{},
		schedule: schedule{dueAt: Never}, retryAt: Never, confirmation: confirmationState{firstUnconfirmable: noOperation, restoredUnconfirmable: noOperation},
	}
	c.UpdateLog(0, log)
	return c
}

func (c *Core) getEffects() *Effects {
	if c.effects == nil {
		c.effects = new(Effects)
	}
	return c.effects
}

// TakeEffects returns and clears the effects.
func (c *Core) TakeEffects() (effects Effects) {
	if c.effects != nil {
		effects, c.effects = *c.effects, nil
	}
	effects.TickAt = min(c.getScheduleTime(), c.retryAt, c.getConfirmationTime(), c.getReadPauseTime())
	return effects
}

// Tick starts the work that is due at now.
func (c *Core) Tick(now time.Duration) {
	c.wakePausedReads(now)
	c.startDueQueries(now)
	if now >= c.getScheduleTime() {
		c.advanceSchedule(now)
	}
	if now >= c.retryAt {
		c.startRetries()
	}
}

// GetLog returns the status of the log that the client uses.
func (c *Core) GetLog() *LogStatus { return c.log }

// UpdateLog takes the merged status of the directory's latest known log.
// On a successor, the client attests its old session and starts without views.
func (c *Core) UpdateLog(now time.Duration, log *LogStatus) {
	if log.ID != c.log.ID {
		c.sealSession(now, false)
		c.scheduleRetry(now)
		c.state = State{Log: log.ID, FirstOperation: c.state.FirstOperation, OldestOperation: c.state.OldestOperation}
		c.isStateChanged = true
		c.evictVersions(0)
		for _, view := range c.confirmation.views {
			view.stopSteps()
		}
	}
	if !log.isCosigning(c.log.FindConfiguration(c.log.Epoch).Sequence) {
		c.confirmation.resetEstablishment()
	}
	c.log = log
	if log.Convicted {
		c.RecordViolation("it is convicted on the ledger")
	}
	c.releaseViews()
}

// RecordViolation makes the client fail closed on its current log. The first reason stays.
func (c *Core) RecordViolation(reason string) {
	if c.state.Violation == "" {
		c.state.Violation, c.isStateChanged = reason, true
		c.getEffects().MayResumeReads = true
		c.finishCalls()
	}
}

// CheckViolation returns ErrViolation, with the reason, if the client fails closed.
func (c *Core) CheckViolation() error {
	if c.state.Violation == "" || c.config.ContinueAfterViolation {
		return nil
	}
	return fmt.Errorf("%w: %s", clienterror.ErrViolation, c.state.Violation)
}

// EndSession makes the next call the first of a session, which waits for a confirmation under every policy.
func (c *Core) EndSession() {
	c.confirmation.resetEstablishment()
	c.confirmation.sessionNumber++
}

// ExpireSession makes calls wait as after an idle epoch. The driver's clock may have stopped while the device slept.
func (c *Core) ExpireSession() {
	c.confirmation.resetEstablishment()
	c.confirmation.statusExpiresAt = 0
}

// Abandon ends the session and cancels all planned work, as a crash would. The next attestation covers the session.
func (c *Core) Abandon() {
	c.EndSession()
	c.stopSchedule()
	c.retryAt = Never
	c.stopConfirming(func(*pendingView) bool { return true })
}

// Close fails every call and stops the schedule. Seal and deliveries still work, and each open report goes to every member, unless f+1 have had its hint.
func (c *Core) Close() {
	c.isClosed, c.retryAt = true, Never
	if c.getEffects().MayResumeReads = true; !c.areReportsHinted() {
		c.reporter.attempt, c.reporter.repeatAt = nil, 0
	}
	c.EndSession()
	c.stopSchedule()
	c.finishCalls()
}
