package client

import (
	"context"
	"net"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// NetworkOptions configures a [Network]. The zero value is valid.
type NetworkOptions struct {
	Transport Transport
	// EndpointOverrides maps a node's published URL to the URL to connect to. The key pin is unchanged.
	EndpointOverrides map[string]string
	// SignatureCache, if set, saves verifying one signature twice, in any of the network's clients.
	SignatureCache *protocol.SignatureCache
	// MaxConnections bounds the connections to each node (default: 1,024 for HTTP, 4 for streams).
	MaxConnections int
	// RoundTrip is the first estimate for hedging and timeouts (default: the one in a client's Store, or else 600 ms).
	RoundTrip time.Duration
	// Dial, if set, opens each connection, below TLS. No traffic bypasses it.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Deprecated: DialDatagrams is never called, because the SDK sends no UDP.
	DialDatagrams func(ctx context.Context, address string) (net.Conn, error)
}

// Options configures a [Client]. The zero value is a reader whose state lives in memory.
type Options struct {
	// AttestationKey signs attestations. By default each has a new key, so that the provider, which relays them, gains no lasting identifier.
	AttestationKey *protocol.PrivateKey
	// SigningKey signs writes. It is a registered publisher's key or the owner's.
	SigningKey *protocol.PrivateKey
	// Publisher, if set, restricts writes to keys that start with Publisher + "/".
	Publisher string
	// Store keeps the state across restarts, and the operation log for
	// [Client.ProveOperation]. It serves one Client at a time, and the caller closes it.
	// Without it, the state lasts as long as the Client.
	Store Store
	// Clock drives the attestation schedule and the confirmation steps (default: the system's monotonic clock).
	Clock Clock

	// Confirmation is the policy of calls whose context has none from [WithConfirmation] (default: DefaultConfirmation).
	Confirmation ConfirmationPolicy
	// Fallback selects who answers reads while the provider cannot (default: FallbackNone).
	Fallback Fallback
	// ManualAttestation turns the schedule off: only Attest and Close attest.
	ManualAttestation bool
	// ManualResend holds the pending writes back until [Client.ResendWrites], so that the application
	// can list or cancel them first. A new write still sends the pending ones of its key.
	ManualResend bool
	// DirectAttestation posts attestations to the ledger without trying the
	// aggregators. It needs no aggregator quorum, but the ledger takes fewer than
	// 200 a second in total, so it is off by default; turn it on only as a
	// baseline for measurements (journal/client.md).
	DirectAttestation bool
	// ContinueAfterViolation keeps operations working after a conviction or a conflict, and
	// on a retired or unverified log, instead of failing with ErrViolation, ErrRetired or ErrUnverified.
	// Such a log is not confirmed, so the option also changes the default of Confirmation to ConfirmationWait.
	ContinueAfterViolation bool
	// MaxReceipts bounds the receipts of unconfirmed views (at most 64, about 1.7 KB each), which go to an
	// aggregator whose log lacks the view. They name the keys that were read. A negative value keeps and uploads
	// none. By default each is kept until f+1 aggregators have it, and then the latest 64 are.
	MaxReceipts int
	// MaxOutboxBytes bounds the writes that no consistent epoch covers yet (default 1 GiB).
	MaxOutboxBytes int64
	// RetainedOperations bounds the attested operations kept in Store (default 100,000), about 1.5 KB each with their receipts.
	RetainedOperations uint64

	// OnWriteState is called after each change of a write's state. It must not block.
	OnWriteState func(WriteStatus)
	// OnAttestation is called when an attestation has been acknowledged or posted to the ledger. It must not block.
	OnAttestation func(AttestationResult)
}

// Clock measures time. Only differences between its readings are used, so its offset has no effect.
type Clock interface {
	Now() time.Time
	// AfterFunc calls function on its own goroutine after delay, unless the timer is stopped.
	AfterFunc(delay time.Duration, function func()) Timer
}

// Timer is a pending call of [Clock.AfterFunc]. *time.Timer implements it.
type Timer interface {
	Stop() bool
}

// SystemClock is the default Clock.
type SystemClock struct{}

// Now implements Clock.
func (SystemClock) Now() time.Time { return time.Now() }

// AfterFunc implements Clock.
func (SystemClock) AfterFunc(delay time.Duration, function func()) Timer {
	return time.AfterFunc(delay, function)
}
