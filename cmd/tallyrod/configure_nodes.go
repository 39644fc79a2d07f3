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
