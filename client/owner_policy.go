package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// policyPageSize is the number of owner policies in one read.
const policyPageSize = 16

// learnPolicies makes log accept the records of every online key. Policies verify themselves from the first key, so readPage needs no receipt.
func learnPolicies(log *protocol.Log, readPage func([]protocol.KeyQuery) ([]*protocol.Write, error)) error {
	for policy := log.GetInitialPolicy(); ; {
		queries := make([]protocol.KeyQuery, policyPageSize)
		for index := range queries {
			queries[index] = protocol.KeyQuery{Key: protocol.FormatPolicyKey(policy.Sequence + 1 + uint64(index)), KnownVersion: protocol.AnyVersion}
		}
		records, err := readPage(queries)
		for _, record := range records {
			if record == nil || err != nil {
				return err
			}
			policy, err = log.LearnPolicy(policy, record)
		}
		if err != nil || len(records) < policyPageSize {
			return err
		}
	}
}

func (c *Client) learnPoliciesFromServer(ctx context.Context, log *auditedLog) error {
	return learnPolicies(log.Log, func(queries []protocol.KeyQuery) (records []*protocol.Write, err error) {
		request, response := &protocol.ReadRequest{Nonce: protocol.GenerateHash(), Queries: queries}, new(protocol.ReadResponse)
		answer, err := c.callServer(ctx, log, routing.Request{Route: protocol.RouteRead, Body: wire.Encode(request)})
		if err == nil {
			err = wire.Decode(answer.Body, response)
		}
		for _, result := range response.Results {
			records = append(records, result.State.Record)
		}
		return records, err
	})
}

// learnMissingPolicies runs before receipt is verified. If that still lacks a policy, it is rejected like any forged record.
func (c *Client) learnMissingPolicies(ctx context.Context, log *auditedLog, receipt wire.Message) {
	if response, isRead := receipt.(*protocol.ReadResponse); isRead {
		for index := range response.Results {
			if result := &response.Results[index]; log.NeedsPolicies(result.State.Record, result.Endorsement) {
				_ = c.learnPoliciesFromServer(ctx, log)
				return
			}
		}
	}
}

// findMemberRecord is protocol.Log.FindAgreedRecord, with the owner policies that the record needs.
func (c *Client) findMemberRecord(ctx context.Context, log *auditedLog, quorum []*protocol.MemberReadResponse, index int, key string) (protocol.MemberRecord, error) {
	agreed, err := log.FindAgreedRecord(quorum, index, key)
	if err == nil || !slices.ContainsFunc(quorum, func(response *protocol.MemberReadResponse) bool {
		return log.NeedsPolicies(response.Records[index].Record, response.Records[index].Endorsement)
	}) {
		return agreed, err
	}
	if err := learnPolicies(log.Log, func(queries []protocol.KeyQuery) ([]*protocol.Write, error) {
		return c.readMemberRecords(ctx, log, queries)
	}); err != nil {
		return agreed, err
	}
	return log.FindAgreedRecord(quorum, index, key)
}

// readMemberRecords returns the records of reserved keys on which a quorum of the aggregators agrees.
func (c *Client) readMemberRecords(ctx context.Context, log *auditedLog, queries []protocol.KeyQuery) (records []*protocol.Write, err error) {
	batch, begin := c.joinMemberBatch(queries, false)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if batch.err != nil {
		return nil, batch.err
	}
	quorum := batch.cosigners.FindReadQuorum(batch.responses, begin, begin+len(queries))
	if quorum == nil {
		return nil, errors.New("no quorum of the aggregators has the same owner policies")
	}
	for offset, query := range queries {
		agreed, err := log.FindAgreedRecord(quorum, begin+offset, query.Key)
		if err != nil {
			return nil, err
		}
		records = append(records, agreed.Record)
	}
	return records, nil
}

// HasOwnerPolicy reports whether a quorum of the aggregators has policy in the current log. It does not need the provider.
func (c *Client) HasOwnerPolicy(ctx context.Context, policy *protocol.OwnerPolicy) (bool, error) {
	_, record, err := c.readReservedRecordAtMembers(ctx, protocol.FormatPolicyKey(policy.Sequence))
	if err != nil {
		return false, err
	}
	stored := protocol.DecodePolicy(record)
	return stored != nil && slices.Equal(stored.Statement(), policy.Statement()), nil
}

// readReservedRecordAtMembers returns the current log, and its record of key or nil.
func (c *Client) readReservedRecordAtMembers(ctx context.Context, key string) (*auditedLog, *protocol.Write, error) {
	if err := c.network.status.awaitRecent(ctx); err != nil {
		return nil, nil, err
	}
	log := c.network.current.Load()
	records, err := c.readMemberRecords(ctx, log, []protocol.KeyQuery{{Key: key, KnownVersion: protocol.AnyVersion}})
	if err != nil {
		return nil, nil, err
	}
	return log, records[0], nil
}

// isOwner reports whether the signing key is the first key, or has turned out to be an online key. Servers refuse a replaced one.
func (c *Client) isOwner() bool {
	return c.options.SigningKey != nil && (c.isOnlineKey.Load() || c.options.SigningKey.Public() == c.network.genesis.Log.Descriptor.Owner)
}

// checkOwnershipAtMembers is isOwner after a read of the owner policies from the aggregators, so that a provider cannot stop a revocation by refusing it.
func (c *Client) checkOwnershipAtMembers(ctx context.Context) bool {
	if c.isOwner() || c.options.SigningKey == nil || c.options.Publisher != "" {
		return c.isOwner()
	}
	log := c.network.current.Load()
	_ = learnPolicies(log.Log, func(queries []protocol.KeyQuery) ([]*protocol.Write, error) {
		return c.readMemberRecords(ctx, log, queries)
	})
	if log.WasOwnerKey(c.options.SigningKey.Public()) {
		c.changeOutbox(func(*outboxDriver) { c.markOnlineKey() })
	}
	return c.isOwner()
}

// resolveOwnership returns denial unless the signing key is the owner's. It may read the owner policies, and return that error instead.
func (c *Client) resolveOwnership(ctx context.Context, denial error) error {
	if c.checkOwnershipAtMembers(ctx) {
		return nil
	} else if c.options.SigningKey == nil || c.options.Publisher != "" {
		return denial
	}
	log := c.network.current.Load().Log // Every log of the directory verifies the same policies.
	if err := learnPolicies(log, func(queries []protocol.KeyQuery) (records []*protocol.Write, err error) {
		err = c.read(ctx, queries, true, func(*readExchange) {}, func(exchange *readExchange) {
			for _, result := range exchange.response.Results {
				records = append(records, result.State.Record)
			}
		})
		return records, err
	}); err != nil {
		return fmt.Errorf("only the directory owner may make this write, and the owner policies could not be read: %w", err)
	} else if !log.WasOwnerKey(c.options.SigningKey.Public()) {
		return denial
	}
	c.changeOutbox(func(*outboxDriver) { c.markOnlineKey() })
	return nil
}

// markOnlineKey is called with the mutex held.
func (c *Client) markOnlineKey() {
	c.handleOutboxEvent(outbox.OnlineKeyFound{})
	c.isOnlineKey.Store(true)
}

// repeatAsOwner repeats the mutations of one request that have failed because the signing key is no publisher's, if it turns out
// to be an online key. It updates results, and returns the error that ended the repetition.
func (c *Client) repeatAsOwner(ctx context.Context, mutations []outbox.Mutation, results []outbox.Result) error {
	var denied []outbox.Mutation
	var indexes []int
	for index, result := range results {
		if state := WriteState(result.State); (state == "" || state == WriteFailed) && errors.Is(result.Err, ErrUnauthorized) {
			mutation := mutations[index]
			mutation.OperationID = generateOperationID()
			denied, indexes = append(denied, mutation), append(indexes, index)
		}
	}
	if len(denied) == 0 {
		return nil
	}
	switch err := c.resolveOwnership(ctx, ErrUnauthorized); {
	case err == nil:
		repeated, cause := c.submitMutations(ctx, denied, func() {})
		for position, result := range repeated {
			results[indexes[position]] = result
		}
		return cause
	case !errors.Is(err, ErrUnauthorized):
		for _, index := range indexes {
			results[index].Err = err
		}
		return err
	}
	return nil
}

// GetEntryFormat returns the entry format, 1 or 2, in a confirmed head of the current log. For format 2, it does not need the provider.
func (c *Client) GetEntryFormat(ctx context.Context) (int, error) {
	if log, record, err := c.readReservedRecordAtMembers(ctx, protocol.ActivationKey); err == nil && log.Activate(record).HasFormat2() {
		return 2, nil
	}
	observed, err := c.observeRecords(ctx, ConfirmationRequire, []string{protocol.ActivationKey})
	if err != nil {
		return 0, err
	} else if observed[0].log.Activate(observed[0].observation.Record()).HasFormat2() {
		return 2, nil
	}
	return 1, nil
}

// WaitForOwnerPolicy returns once policy is saved in the log. The servers write it when it is final on the ledger.
// From its entry on, only its online key writes as the owner. The client needs no signing key.
func (c *Client) WaitForOwnerPolicy(ctx context.Context, policy *protocol.OwnerPolicy) error {
	errMissing := fmt.Errorf("the log lacks owner policy %d", policy.Sequence)
	pollCtx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	for {
		_, err := c.saveReservedRecord(ctx, protocol.FormatPolicyKey(policy.Sequence), func(_ *protocol.Log, record *protocol.Write) (*protocol.Write, error) {
			if stored := protocol.DecodePolicy(record); stored == nil {
				return nil, errMissing
			} else if !slices.Equal(stored.Statement(), policy.Statement()) {
				return nil, fmt.Errorf("%w: the log has another owner policy %d, with online key %s", ErrConflict, stored.Sequence, stored.OnlineKey)
			}
			return nil, nil
		})
		if !errors.Is(err, errMissing) || wait.Sleep(pollCtx, c.network.genesis.Ledger.BlockInterval()) != nil {
			return err
		}
	}
}
