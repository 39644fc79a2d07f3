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
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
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
	// RoundTrip, if set, paces the hedges of a client that may be far away, and one of many.
	RoundTrip *routing.RoundTrip
}

// Client calls the validators of one ledger. It is safe for concurrent use.
type Client struct {
	genesis    *protocol.Genesis
	cache      *protocol.SignatureCache
	validators []*routing.Node
	roundTrip  *routing.RoundTrip
	ownsConns  bool

	recordTimes recordTimesCache
	// pageDuration is the transfer time of the latest verified page of records.
	pageDuration atomic.Int64
	// relayedFinal is the highest argument of AddFinalState, or nil.
	relayedFinal wait.Value[*api.FinalState]
}

// NewClient returns a client without connecting.
func NewClient(genesis *protocol.Genesis, options Options) (*Client, error) {
	c := &Client{genesis: genesis, cache: options.Cache, roundTrip: options.RoundTrip, ownsConns: options.Dial == nil}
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
		c.validators = append(c.validators, routing.NewNode(validator))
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
	return c.SubmitWithFanout(ctx, transaction, submitFanout)
}

// SubmitWithFanout is Submit to validatorCount validators.
func (c *Client) SubmitWithFanout(ctx context.Context, transaction []byte, validatorCount int) error {
	transaction = slices.Clone(transaction)
	// A result is nil or a refusal. Only other failures are replaced, so a full ledger gets no additional submissions.
	call := newCall(c, rand.Perm(len(c.validators)), func(ctx context.Context, validator int) (refusal, err error) {
		// The other submissions continue after the first acceptance, which may be false.
		if err = c.SubmitTo(context.WithoutCancel(ctx), validator, transaction); isRefusal(err) {
			return err, nil
		}
		return nil, err
	})
	call.NeededCount, call.IsSufficient = validatorCount, func(refusal error) bool { return refusal == nil }
	refusals, err := call.Run(ctx)
	if len(refusals) > 0 {
		return refusals[len(refusals)-1]
	}
	return cmp.Or(ctx.Err(), err)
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

// GetQueuedViews returns an unverified page from the validator at an index.
func (c *Client) GetQueuedViews(ctx context.Context, validator int, request *api.QueuedViewsRequest) (page api.QueuedViews, err error) {
	err = c.callWire(ctx, validator, api.RouteQueuedViews, request, &page)
	return page, err
}

func (c *Client) call(ctx context.Context, validator int, route string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.validators[validator].Call(ctx, route, request)
}

func (c *Client) callWire(ctx context.Context, validator int, route string, request, response wire.Message) error {
	return c.callWireWithTimeout(ctx, callTimeout, validator, route, request, response)
}

func (c *Client) callWireWithTimeout(ctx context.Context, timeout time.Duration, validator int, route string, request, response wire.Message) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return transport.CallWire(ctx, c.validators[validator].Client, route, request, response)
}

// newCall returns a call that tries each of validators at most once, in order.
func newCall[T any](c *Client, validators []int, attempt func(ctx context.Context, validator int) (T, error)) routing.Call[T] {
	call := routing.Call[T]{HedgeDelay: hedgeDelay, Attempt: func(ctx context.Context, validator *routing.Node) (T, error) {
		value, err := attempt(ctx, slices.Index(c.validators, validator))
		if err != nil {
			err = routing.MarkFinal(err)
		}
		return value, err
	}}
	if c.roundTrip != nil {
		call.HedgeDelay, call.RoundTrip, call.Hold = 0, c.roundTrip, callTimeout/3
	}
	for _, index := range validators {
		call.Nodes = append(call.Nodes, c.validators[index])
	}
	return call
}

func isRefusal(err error) bool {
	refusal, ok := errors.AsType[*protocol.Error](err)
	return ok && refusal.Code < protocol.CodeInternal
}
