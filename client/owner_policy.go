package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/net/routing"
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
	if err := learnPolicies(log.Log, func(queries []protocol.KeyQuery) (records []*protocol.Write, err error) {
		batch, begin := c.joinMemberBatch(queries)
		select {
		case <-batch.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		quorum := batch.cosigners.FindReadQuorum(batch.responses, begin, begin+len(queries))
		for offset := 0; offset < len(queries) && quorum != nil && err == nil; offset++ {
			agreed, err = log.FindAgreedRecord(quorum, begin+offset, queries[offset].Key)
			records = append(records, agreed.Record)
		}
		return records, errors.Join(batch.err, err)
	}); err != nil {
		return agreed, err
	}
	return log.FindAgreedRecord(quorum, index, key)
}

// GetEntryFormat returns the entry format, 1 or 2, in a confirmed head of the current log.
func (c *Client) GetEntryFormat(ctx context.Context) (int, error) {
	observed, err := c.observeRecords(ctx, ConfirmationRequire, []string{protocol.ActivationKey})
	if err != nil {
		return 0, err
	} else if observed[0].log.Activate(observed[0].observation.Record()).HasFormat2() {
		return 2, nil
	}
	return 1, nil
}

// StoreOwnerPolicy writes the ledger's final owner policy to the log, unless that has it, and returns once it is saved.
// From its entry on, only its online key writes as the owner. The client needs no signing key.
func (c *Client) StoreOwnerPolicy(ctx context.Context, policy *protocol.SignedPolicy) error {
	write := protocol.NewPolicyWrite(policy)
	_, err := c.saveReservedRecord(ctx, write.Key, func(log *protocol.Log, record *protocol.Write) (*protocol.Write, error) {
		switch stored := protocol.DecodePolicy(record); {
		case stored != nil && !slices.Equal(stored.Statement(), policy.Statement()):
			return nil, fmt.Errorf("%w: the log has another owner policy %d, with online key %s", ErrConflict, stored.Sequence, stored.OnlineKey)
		case record != nil:
			return nil, nil
		case !log.HasFormat2():
			return nil, fmt.Errorf("%w: an owner policy needs entry format 2", ErrInvalid)
		}
		log.SignWrite(write, protocol.GenerateKey())
		return write, nil
	})
	return err
}
