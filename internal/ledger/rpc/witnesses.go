package rpc

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A proof shows that a record is final, but nothing proves that a validator has no later one. So the
// end of the ledger, and the absence of a record, count only from more than a third of the validators.

// newWitnessError does not wrap cause, whose code may be one validator's protocol.CodeNotFound.
func (c *Client) newWitnessError(ctx context.Context, answerCount int, cause error) error {
	if cause = c.explainFailure(ctx, cause); IsGenesisMismatch(cause) {
		return cause
	}
	return fmt.Errorf("%d of %d validators answered; expected at least %d, since fewer may all be lagging: %s",
		answerCount, len(c.validators), c.genesis.GetValidatorWitnessCount(), cause.Error())
}

// readFinal returns the first result that read has verified. It fails with
// protocol.CodeNotFound only if more than a third of the validators answer so.
// A validator may take transferTime longer than usual before another is asked too.
func readFinal[T any](ctx context.Context, c *Client, transferTime time.Duration, read func(ctx context.Context, validator int) (T, error)) (T, error) {
	type answer struct {
		value T
		err   error
	}
	var notFoundCount atomic.Int64
	var failure atomic.Pointer[error]
	call := newCall(c, rand.Perm(len(c.validators)), func(ctx context.Context, validator int) (answer, error) {
		value, err := read(ctx, validator)
		switch {
		case err == nil:
		case !protocol.HasCode(err, protocol.CodeNotFound):
			failure.Store(&err)
		case int(notFoundCount.Add(1)) >= c.genesis.GetValidatorWitnessCount():
			return answer{err: err}, nil
		}
		return answer{value: value}, err
	})
	if call.RoundTrip == nil { // A fixed delay would also hedge a response that is arriving, and the copies would share the link.
		call.HedgeDelay, call.RoundTrip, call.Hold = 0, new(routing.RoundTrip), tlsRecordDelay
		call.RoundTrip.AddSample(hedgeDelay / 2)
	}
	call.Hold, call.WitnessCount = call.Hold+transferTime, c.genesis.GetValidatorWitnessCount()
	result, err := call.GetFirst(ctx)
	if err == nil {
		return result.value, result.err
	} else if cause := failure.Load(); cause != nil && ctx.Err() == nil {
		err = c.newWitnessError(ctx, int(notFoundCount.Load()), *cause)
	}
	return result.value, cmp.Or(ctx.Err(), err)
}

type validatorAnswer[T any] struct {
	validator int
	value     T
	err       error
}

// queryAllValidators runs query for every validator concurrently. The channel has room for all answers, so the caller may stop receiving.
func queryAllValidators[T any](ctx context.Context, c *Client, query func(ctx context.Context, validator int) (T, error)) <-chan validatorAnswer[T] {
	answers := make(chan validatorAnswer[T], len(c.validators))
	for validator := range c.validators {
		go func() {
			value, err := query(ctx, validator)
			answers <- validatorAnswer[T]{validator, value, err}
		}()
	}
	return answers
}

// GetFinalHeader asks every validator and returns the highest block with a verified finality proof, or
// the zero header if no block is final. It needs answers from more than a third of the validators,
// and then waits hedgeDelay for the others.
func (c *Client) GetFinalHeader(ctx context.Context) (highest protocol.Header, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := queryAllValidators(ctx, c, c.fetchFinalHeader)
	var failure error
	var deadline <-chan time.Time
	answerCount := 0
	for range c.validators {
		select {
		case <-deadline:
			return highest, nil
		case next := <-answers:
			if next.err != nil {
				failure = next.err
				continue
			}
			if next.value.Height > highest.Height {
				highest = next.value
			}
			if answerCount++; answerCount == c.genesis.GetValidatorWitnessCount() {
				deadline = time.After(hedgeDelay)
			}
		}
	}
	switch {
	case deadline != nil:
		return highest, nil
	case ctx.Err() != nil:
		return protocol.Header{}, ctx.Err()
	}
	return protocol.Header{}, c.newWitnessError(ctx, answerCount, failure)
}

func (c *Client) fetchFinalHeader(ctx context.Context, validator int) (protocol.Header, error) {
	var page api.RecordPage
	err := c.callWire(ctx, validator, api.RouteRecords, &protocol.RecordRequest{Index: wire.MaxUint}, &page)
	if protocol.HasCode(err, protocol.CodeNotFound) { // no block is final
		return protocol.Header{}, nil
	} else if err != nil {
		return protocol.Header{}, err
	}
	return page.Finality.Header, page.Finality.Verify(c.genesis, c.cache)
}
