package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/protocol"
)

const nodeCheckTimeout = 10 * time.Second

// checkNode returns an error unless the node at endpoint has its key, has role, and belongs to the log with logID.
func checkNode(ctx context.Context, endpoint protocol.Endpoint, role deployment.Role, logID protocol.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, nodeCheckTimeout)
	defer cancel()
	var status struct {
		PublicKey protocol.PublicKey `json:"public_key"`
		Log       protocol.Hash      `json:"log"`
		// Only an aggregator has AcknowledgmentEpoch, and only a server has Term.
		AcknowledgmentEpoch *uint64 `json:"acknowledgment_epoch"`
		Term                *uint64 `json:"term"`
	}
	body, err := transport.Get(ctx, endpoint, aggregator.StatusPath)
	switch {
	case err != nil:
		return fmt.Errorf("the node at %s does not answer with key %s: %w", endpoint.URL, endpoint.PublicKey, err)
	case json.Unmarshal(body, &status) != nil, role == deployment.RoleAggregator && status.AcknowledgmentEpoch == nil, role == deployment.RoleServer && status.Term == nil:
		return fmt.Errorf("the node at %s does not have the role %s", endpoint.URL, role)
	case status.PublicKey != endpoint.PublicKey && !endpoint.PublicKey.IsZero():
		return fmt.Errorf("the node at %s has key %s; expected %s", endpoint.URL, status.PublicKey, endpoint.PublicKey)
	case status.Log != logID:
		return fmt.Errorf("the node at %s belongs to log %s; expected %s. Check its genesis file and generation", endpoint.URL, status.Log, logID)
	}
	return nil
}

// listKnownNodes returns the nodes that need not each answer: those of the latest configuration and, for a correction,
// the aggregators that the unstarted configuration replaced.
func listKnownNodes(log *contract.LogState, isCorrection bool) *protocol.LogConfiguration {
	known := *log.LatestConfiguration()
	if isCorrection {
		known.AggregatorGroups = slices.Concat(known.AggregatorGroups, log.Predecessor.AggregatorGroups)
	}
	return &known
}

// checkNewNodes checks each node that previous does not list in the same role.
func checkNewNodes(ctx context.Context, previous, next *protocol.LogConfiguration, endpointOverrides map[string]string) error {
	check := func(role deployment.Role, known, endpoints []protocol.Endpoint) error {
		for _, endpoint := range endpoints {
			if slices.Contains(known, endpoint) {
				continue
			}
			if err := checkNode(ctx, endpoint.Override(endpointOverrides), role, next.Descriptor.ComputeID()); err != nil {
				return err
			}
		}
		return nil
	}
	return cmp.Or(check(deployment.RoleAggregator, slices.Concat(previous.AggregatorGroups...), slices.Concat(next.AggregatorGroups...)),
		check(deployment.RoleServer, previous.Servers, next.Servers))
}

// checkQuorums returns an error unless a quorum of each group answers. Otherwise configuration could close no epoch.
func checkQuorums(ctx context.Context, configuration *protocol.LogConfiguration, endpointOverrides map[string]string) error {
	for groupIndex, group := range configuration.AggregatorGroups {
		problems := make([]error, len(group))
		var checks sync.WaitGroup
		for index, member := range group {
			checks.Go(func() {
				problems[index] = checkNode(ctx, member.Override(endpointOverrides), deployment.RoleAggregator, configuration.Descriptor.ComputeID())
			})
		}
		checks.Wait()
		if problems = slices.DeleteFunc(problems, func(err error) bool { return err == nil }); len(group)-len(problems) < group.Quorum() {
			return fmt.Errorf("aggregator group %d lacks a quorum of %d: %w", groupIndex, group.Quorum(), errors.Join(problems...))
		}
	}
	return nil
}

// checkPromotions refuses to move an aggregator into group 0 under rules that would count its earlier reports as if they covered values.
func checkPromotions(log *contract.LogState, next *protocol.LogConfiguration) error {
	for _, member := range next.AggregatorGroups[0] {
		for _, earlier := range log.Configurations {
			if group, _, found := earlier.FindAggregator(member.PublicKey); found && group > 0 && !log.HasRulesVersion(3) {
				return fmt.Errorf("moving the aggregator at %s to group 0 needs rules version 3; upgrade the validators first", member.URL)
			}
		}
	}
	return nil
}

// checkHandoverOverlap refuses to replace a quorum of group 0 during its own handover. Before rules version 3 the ledger
// lists only the oldest replaced configuration, so nobody would ask that group for what it has saved.
func checkHandoverOverlap(log *contract.LogState, next *protocol.LogConfiguration) error {
	holders := log.LatestConfiguration().AggregatorGroups[0]
	listedCount := 0
	for _, holder := range holders {
		if slices.ContainsFunc(slices.Concat(log.ListConfigurations()[0].AggregatorGroups[0], next.AggregatorGroups[0]), func(listed protocol.Endpoint) bool {
			return listed.PublicKey == holder.PublicKey
		}) {
			listedCount++
		}
	}
	switch {
	case listedCount >= holders.Quorum():
		return nil
	case lacksAborts(log):
		return fmt.Errorf("configuration %d has not started, and 2f+1 of each replaced group have not aborted it", log.Configurations[0].Sequence)
	}
	return fmt.Errorf("the handover to configuration %d is incomplete; run the command with its list and --wait handover first", log.LatestConfiguration().Sequence)
}

// lacksAborts reports whether the audit waits for an unstarted configuration that the owner cannot correct yet.
func lacksAborts(log *contract.LogState) bool {
	return log.IsStalled() && !log.IsCorrectable() && !log.Retired
}
