package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// statusTimeout is how long one node has to prove the log's status before the next is asked.
const statusTimeout = 500 * time.Millisecond

// statusFeed holds a status proof with the log's latest configuration, so that clients learn that without a connection to the validators.
type statusFeed struct {
	finalSequence wait.Value[uint64]
	proof         wait.Value[*protocol.LogStatusProof]
}

func (f *statusFeed) isCurrent(proof *protocol.LogStatusProof) bool {
	return proof != nil && proof.Status.LatestConfiguration().Sequence >= f.finalSequence.Load()
}

// SetFinalSequence takes the sequence of the log's latest final configuration.
func (r *Relay) SetFinalSequence(sequence uint64) { r.status.finalSequence.Store(sequence) }

func (r *Relay) answerStatus(ctx context.Context, _ *wire.Empty) (wire.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	proof, err := r.status.proof.Until(ctx, r.status.isCurrent)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this relay has no proof of a new configuration")
	}
	return proof, nil
}

// followStatus fetches one proof for each configuration after that of the genesis file. It also asks the other relays, for a start during a ledger outage.
func (r *Relay) followStatus(ctx context.Context) {
	validators := r.options.Genesis.Validators
	for index, provenSequence := rand.IntN(len(validators)), uint64(0); wait.Sleep(ctx, pollRetryDelay) == nil; index++ {
		if _, err := r.status.finalSequence.Until(ctx, func(sequence uint64) bool { return sequence > provenSequence }); err != nil {
			return
		}
		configuration := r.configuration.Load()
		sources := slices.Concat(validators, configuration.AggregatorGroups[0], configuration.Servers)
		proof := new(protocol.LogStatusProof)
		callCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		err := r.callNode(callCtx, sources[index%len(sources)], protocol.RouteLogStatus, nil, proof)
		if cancel(); err == nil && proof.Status.LatestConfiguration().Sequence > provenSequence && proof.Verify(r.options.Genesis, nil) == nil {
			provenSequence = proof.Status.LatestConfiguration().Sequence
			r.status.proof.Store(proof)
		}
	}
}
