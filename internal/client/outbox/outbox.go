package outbox

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Limits holds every bound and delay of an Outbox.
type Limits struct {
	// MaxBytes bounds the writes that no consistent epoch covers. A forced deletion may exceed it, because the provider can fill the outbox.
	MaxBytes int64
	// MaxFinishedWrites bounds the failed, superseded and withdrawn writes that are kept for listing.
	MaxFinishedWrites int
	// MaxArchivedWrites bounds the outcomes that are kept after their writes have left the outbox.
	MaxArchivedWrites int
	MaxKnownVersions  int
	// VersionLifetime is the age up to which a known version lets a write be signed and stored without a read.
	VersionLifetime time.Duration
	// MaxSentVersionAge is the age from which a call reads the version again before it sends a write of entry format 1. By then, pruning or
	// a migration may have removed the entry that would prove a conflict. Each takes longer with the default block interval.
	MaxSentVersionAge time.Duration
	MaxRequestWrites  int
	// MaxChainWrites bounds the writes of one key that are in flight. A value above MaxChainedValueBytes is in flight alone.
	MaxChainWrites       int
	MaxChainedValueBytes uint64
	// MaxChainRequests bounds the requests that have those writes. Each takes a connection or a slot in its pipeline, so further writes share the next.
	MaxChainRequests int
	// MaxSearchedVersions bounds how many of a write's CopyVersions one inspection searches.
	MaxSearchedVersions uint64
	// MinSplitBytes is the size below which a request is not split after a timeout or an outage.
	MinSplitBytes int64
	// MaxRefusals is the number of replicas that may refuse a write before the client backs off.
	MaxRefusals int
	// MinResendDelay and MaxResendDelay bound the backoff of one key.
	MinResendDelay, MaxResendDelay time.Duration

	// ForceDelay is how long the provider may take to confirm a deletion. A call's timeout shortens it to half of that, but not below MinForceDelay.
	ForceDelay, MinForceDelay time.Duration
	// MaxForcingSlots bounds the deletions that are on their way to the members at once, besides revocations of publishers.
	// The others sign no copy meanwhile, so after a short stall they end with their ordinary signature.
	MaxForcingSlots int
	// MaxFinalRounds bounds the rounds for which a call waits after the provider has failed: queries and offers, for two configurations.
	MaxFinalRounds int
	// AcknowledgedPollInterval separates the rounds in which a running deletion checks whether later writes have made its copy invalid.
	AcknowledgedPollInterval time.Duration
	// MaxForcingDelay bounds the backoff between the rounds of a deletion without a caller.
	MaxForcingDelay time.Duration
	// MaxOfferAge bounds the age of the answer on which such a deletion offers its copy. MaxQueryAge bounds that
	// of its round, at whose start the members may have read the key. It admits a member that takes 2.75 s.
	MaxOfferAge, MaxQueryAge time.Duration
	// MinVersionSkip is a lower bound of ForceAnswered.VersionSkip, and so of the version of an unconditional copy.
	MinVersionSkip uint64
}

// DefaultLimits returns the limits of the SDK.
func DefaultLimits() Limits {
	return Limits{
		MaxBytes: 1 << 30, MaxFinishedWrites: 256, MaxArchivedWrites: 4096, MaxKnownVersions: 1 << 16, VersionLifetime: 10 * time.Minute,
		MaxSentVersionAge: 5 * time.Second, MaxRequestWrites: protocol.MaxRequestWrites, MaxSearchedVersions: 17, MinSplitBytes: 256 << 10,
		MaxChainWrites: 256, MaxChainRequests: 6, MaxChainedValueBytes: 32 << 10, MaxRefusals: 3, MinResendDelay: 250 * time.Millisecond, MaxResendDelay: 8 * time.Second,
		ForceDelay: 3 * time.Second, MinForceDelay: time.Second, MaxForcingSlots: 16, MaxFinalRounds: 6, AcknowledgedPollInterval: time.Second,
		MaxForcingDelay: 4 * time.Second, MaxOfferAge: 2 * time.Second, MaxQueryAge: 3 * time.Second, MinVersionSkip: protocol.MaxForcedSkip / 4,
	}
}

// Log is what the outbox knows of a log.
type Log struct {
	ID protocol.Hash
	// Binding is that of a new write.
	Binding protocol.Binding
}

// NewLog converts log.
func NewLog(log *protocol.Log) Log { return Log{ID: log.ID, Binding: log.GetBinding()} }

// Config configures an Outbox.
type Config struct {
	Limits
	// Log is the latest log that the client knows.
	Log Log
	// Signer is zero if the outbox only resends stored writes. SignerHash is the value hash of a registration that names it.
	Signer     protocol.PublicKey
	SignerHash protocol.Hash
	IsOwner    bool
	// Sign sets the signature of a write by Signer. The outbox only compares signatures. After a failure that is zero,
	// and GetSignError, unless it is nil, returns the cause.
	Sign         func(*protocol.Write)
	GetSignError func() error
	// HasStore makes Effects list the changes to store. Without it, the outbox keeps every value in memory.
	HasStore bool
	// ForcesDeletions says that the driver answers Effects.WakesForcing.
	ForcesDeletions bool
}

// SetSigningKey sets the fields that depend on key. log is any log of the directory.
func (c *Config) SetSigningKey(log *protocol.Log, key *protocol.PrivateKey) {
	c.Signer, c.IsOwner = key.Public(), key.Public() == log.Owner
	var err error
	c.SignerHash, c.GetSignError = protocol.HashBytes(c.Signer[:]), func() error { return err }
	c.Sign = func(write *protocol.Write) { write.Signature, err = key.TrySign(log.WriteStatement(write)) }
}

// Outbox holds a client's writes until a consistent epoch covers them.
type Outbox struct {
	config Config
	now    time.Duration
	table
	calls map[CallID]*call
	// queues has the keys with an unresolved write, a waiting task or a running request.
	queues map[string]*keyQueue
	// resendOrder is what is left of the current round of resending.
	resendOrder   []*keyQueue
	searchBackoff backoff
	// registrations has only those that name the signer.
	versions, registrations versionCache
	// sentCount is the id of the latest chainLink.
	sentCount uint64
	// suspendedAt is the time of the latest ClockSuspended.
	suspendedAt time.Duration
	// signerRetryAt is when the signer may be used again after a failure.
	signerRetryAt time.Duration
	// forcings is in order of creation, and may have removed ones. rounds has those with a running round.
	forcings []*forcing
	rounds   map[protocol.OperationID]*forcing
	// forcingWakeAt is 0, or the time by which the driver sends the next PollForcing.
	forcingWakeAt time.Duration
	forcedCount   uint64

	// unsettled and effects belong to the current event.
	unsettled []*keyQueue
	effects   Effects
}

// New returns an empty Outbox.
func New(config Config) *Outbox {
	cache := versionCache{capacity: config.MaxKnownVersions, lifetime: config.VersionLifetime}
	return &Outbox{
		config: config, table: table{writesByID: map[protocol.OperationID]*write{}},
		calls: map[CallID]*call{Background: {}}, queues: map[string]*keyQueue{}, versions: cache, registrations: cache,
		rounds: map[protocol.OperationID]*forcing{},
	}
}

// Handle applies event at the time now.
func (o *Outbox) Handle(now time.Duration, event Event) Effects {
	o.now = now
	event.apply(o)
	o.settleQueues()
	o.storeDirtyWrites()
	effects := o.effects
	o.effects = Effects{}
	return effects
}

// ListWrites yields the writes, oldest first. The caller must not modify or retain a status.
func (o *Outbox) ListWrites() iter.Seq[*Status] {
	return func(yield func(*Status) bool) {
		for _, listed := range o.writes {
			if status := listed.getVisibleStatus(); status != nil && !yield(status) {
				return
			}
		}
	}
}

// FindWrite returns the write with that operation ID, also from the archive.
func (o *Outbox) FindWrite(id protocol.OperationID) (Status, bool) {
	if found := o.writesByID[id]; found != nil && found.storedState != "" {
		return *found.getVisibleStatus(), true
	}
	return Status{}, false
}

// FindArchived returns the saved write of key and version that has left the outbox.
func (o *Outbox) FindArchived(key string, version uint64) (Status, bool) {
	for _, archived := range slices.Backward(o.archived) {
		if archived.State == Saved && archived.Write.Version == version && archived.Write.Key == key {
			return archived.Status, true
		}
	}
	return Status{}, false
}

// FindLastPending returns the pending write of key that the client's next write of it would follow.
func (o *Outbox) FindLastPending(key string) (Status, bool) {
	if queue := o.queues[key]; queue != nil && len(queue.pending) > 0 {
		return queue.getLastPending().Status, true
	}
	return Status{}, false
}

func compareSequences(a, b *write) int { return cmp.Compare(a.Sequence, b.Sequence) }

func removeElement[T comparable](list []T, removed T) []T {
	return slices.DeleteFunc(list, func(element T) bool { return element == removed })
}

func appendDistinct[T comparable](list []T, added T) []T {
	if slices.Contains(list, added) {
		return list
	}
	return append(list, added)
}
