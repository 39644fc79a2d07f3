// Package rpc is the client of the ledger's validators: submission, verified
// records and a follower for posters.
package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	callTimeout = 3 * time.Second
	// hedgeDelay is how long a call may stay unanswered before another validator is tried too.
	hedgeDelay = 100 * time.Millisecond
	// submitFanout is the number of validators that receive each submission.
	submitFanout = 3
)

// Options configures a [Client]. The zero value is valid.
type Options struct {
	// Stream makes the default Dial use one stream, which saves a TLS handshake for each concurrent call. It is off
	// because proxies do not forward it by default (journal/connection-admission.md); set it for direct connections.
	Stream bool
	// Dial returns the connection to a validator; the caller closes it. A node
	// passes its Node.Dial. By default the client opens its own connections.
	Dial func(protocol.Endpoint) (*transport.Client, error)
	// Cache may be nil.
	Cache *protocol.SignatureCache
}

// Client calls the validators of one ledger. It is safe for concurrent use.
type Client struct {
	genesis    *protocol.Genesis
	cache      *protocol.SignatureCache
	validators []*transport.Client
	ownsConns  bool
}

// NewClient returns a client without connecting.
func NewClient(genesis *protocol.Genesis, options Options) (*Client, error) {
	c := &Client{genesis: genesis, cache: options.Cache, ownsConns: options.Dial == nil}
	if c.ownsConns {
		options.Dial = func(endpoint protocol.Endpoint) (*transport.Client, error) {
			return transport.NewClient(endpoint, transport.ClientOptions{Stream: options.Stream})
		}
	}
	for index, endpoint := range genesis.Validators {
		validator, err := options.Dial(endpoint)
		if err != nil {
			return nil, fmt.Errorf("validator %d: %w", index, err)
		}
		c.validators = append(c.validators, validator)
	}
	return c, nil
}

// Close closes the connections that the client opened.
func (c *Client) Close() {
	if c.ownsConns {
		for _, validator := range c.validators {
			validator.Close()
		}
	}
}

// Submit sends transaction to three random validators, replacing those that are
// unavailable, and returns when one accepts it. The error is a validator's
// refusal. Acceptance promises no inclusion: the caller resubmits until the
// final state shows the effect.
func (c *Client) Submit(ctx context.Context, transaction []byte) error {
	transaction = slices.Clone(transaction)
	plan := callPlan{validators: rand.Perm(len(c.validators)), fanout: submitFanout, maxRefusals: submitFanout}
	_, err := callValidators(ctx, plan, func(ctx context.Context, validator int) (struct{}, error) {
		// The other submissions continue after the first acceptance, which may be a lie.
		return struct{}{}, c.SubmitTo(context.WithoutCancel(ctx), validator, transaction)
	})
	return err
}

// SubmitTo sends transaction to the validator at an index only.
func (c *Client) SubmitTo(ctx context.Context, validator int, transaction []byte) error {
	_, err := c.call(ctx, validator, protocol.RouteSubmit, transaction)
	return err
}

// GetStatus returns the unproven report of the validator at an index.
func (c *Client) GetStatus(ctx context.Context, validator int, request api.StatusRequest) (*api.Status, error) {
	encoded, err := json.Marshal(request)
	if err == nil {
		encoded, err = c.call(ctx, validator, api.RouteStatus, encoded)
	}
	if err != nil {
		return nil, err
	}
	status := new(api.Status)
	if err := json.Unmarshal(encoded, status); err != nil {
		return nil, fmt.Errorf("decode status: %w", err)
	}
	return status, nil
}

func (c *Client) call(ctx context.Context, validator int, route string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.validators[validator].Call(ctx, route, request)
}

func (c *Client) callWire(ctx context.Context, validator int, route string, request, response wire.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return transport.CallWire(ctx, c.validators[validator], route, request, response)
}

// callPlan says which validators callValidators tries.
type callPlan struct {
	validators []int
	// fanout calls start at once. Each failure and each hedgeDelay starts one more.
	fanout int
	// maxRefusals ends the attempt after so many answers with a 4xx code.
	maxRefusals int
}

// callValidators returns the first successful result. Otherwise it returns a
// refusal if there was one, or else another error.
func callValidators[T any](ctx context.Context, plan callPlan, call func(ctx context.Context, validator int) (T, error)) (zero T, err error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(plan.validators))
	startedCount, refusalCount := 0, 0
	startCall := func() {
		if startedCount < len(plan.validators) {
			go func(validator int) {
				value, err := call(ctx, validator)
				outcomes <- outcome{value, err}
			}(plan.validators[startedCount])
			startedCount++
		}
	}
	for range plan.fanout {
		startCall()
	}
	var refusal error
	for finishedCount := 0; finishedCount < len(plan.validators) && refusalCount < plan.maxRefusals; {
		select {
		case <-ctx.Done():
			return zero, ctx.Err()
		case <-time.After(hedgeDelay):
		case result := <-outcomes:
			if finishedCount, err = finishedCount+1, result.err; err == nil {
				return result.value, nil
			}
			if isRefusal(err) {
				refusal, refusalCount = err, refusalCount+1
				if startedCount-finishedCount+refusalCount >= plan.maxRefusals {
					continue // the calls in flight can settle the attempt
				}
			}
		}
		startCall()
	}
	return zero, cmp.Or(refusal, err)
}

func isRefusal(err error) bool {
	refusal, ok := errors.AsType[*protocol.Error](err)
	return ok && refusal.Code < protocol.CodeInternal
}
