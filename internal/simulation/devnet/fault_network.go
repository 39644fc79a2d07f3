package devnet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/protocol"
)

// networkFault is what one fault blocks on each node.
type networkFault struct {
	byNode map[*deployment.Node]netfault.Faults
}

// sendNetworkFaults sets the union of the active faults on n, and returns how
// many calls n has blocked since it started. The caller holds networkMutex.
func (c *Controller) sendNetworkFaults(ctx context.Context, n *deployment.Node, timeout time.Duration) (blockedCount uint64, err error) {
	var union netfault.Faults
	for fault := range c.networkFaults {
		faults := fault.byNode[n]
		union.BlockedKeys = append(union.BlockedKeys, faults.BlockedKeys...)
		union.BlockedInboundRoutes = append(union.BlockedInboundRoutes, faults.BlockedInboundRoutes...)
		union.BlockedOutboundRoutes = append(union.BlockedOutboundRoutes, faults.BlockedOutboundRoutes...)
		union.SignsUnconfirmed = union.SignsUnconfirmed || faults.SignsUnconfirmed
		union.Isolated = union.Isolated || faults.Isolated
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return netfault.SetFaults(ctx, c.clients[n], union)
}

// restoreNetworkFaults updates a node that was down or paused, and so has lost or missed changes.
func (c *Controller) restoreNetworkFaults(ctx context.Context, n *deployment.Node) error {
	c.networkMutex.Lock()
	defer c.networkMutex.Unlock()
	_, err := c.sendNetworkFaults(ctx, n, instructionTimeout)
	return err
}

// setNetworkFault activates or removes fault, and returns each node's blocked count or error.
func (c *Controller) setNetworkFault(ctx context.Context, fault *networkFault, isActive bool) (map[*deployment.Node]uint64, map[*deployment.Node]error) {
	c.networkMutex.Lock()
	defer c.networkMutex.Unlock()
	if isActive {
		c.networkFaults[fault] = true
	} else {
		delete(c.networkFaults, fault)
	}
	nodes := slices.Collect(maps.Keys(fault.byNode))
	counts := make([]uint64, len(nodes))
	errs := callNodes(nodes, func(index int, n *deployment.Node) (err error) {
		timeout := instructionTimeout
		if c.hasProcessFault(n) {
			timeout = probeTimeout
		}
		counts[index], err = c.sendNetworkFaults(ctx, n, timeout)
		return err
	})
	blockedCounts, errorsByNode := map[*deployment.Node]uint64{}, map[*deployment.Node]error{}
	for index, n := range nodes {
		if errs[index] == nil {
			blockedCounts[n] = counts[index]
		} else {
			errorsByNode[n] = errs[index]
		}
	}
	return blockedCounts, errorsByNode
}

// AddNetworkFaults blocks traffic on the given nodes, in addition to other
// faults and across restarts, until removeFaults is called. removeFaults returns the number of
// calls and messages that those nodes have blocked meanwhile. A node that is
// down takes no part; it is an error only if none answers.
func (c *Controller) AddNetworkFaults(ctx context.Context, byNode map[*deployment.Node]netfault.Faults) (removeFaults func() (uint64, error), err error) {
	fault := &networkFault{byNode}
	countsBefore, errorsBefore := c.setNetworkFault(ctx, fault, true)
	removeFaults = func() (blockedCount uint64, err error) {
		counts, errorsAfter := c.setNetworkFault(context.WithoutCancel(ctx), fault, false)
		for n, countBefore := range countsBefore {
			if counts[n] >= countBefore { // otherwise n has restarted or is down
				counts[n] -= countBefore
			}
			if errorsAfter[n] != nil && !c.hasProcessFault(n) {
				err = errors.Join(err, fmt.Errorf("remove the network fault: %w", errorsAfter[n]))
			}
		}
		for _, count := range counts {
			blockedCount += count
		}
		return blockedCount, err
	}
	if len(countsBefore) == 0 {
		_, _ = removeFaults()
		return nil, fmt.Errorf("no node answers: %w", errors.Join(slices.Collect(maps.Values(errorsBefore))...))
	}
	return removeFaults, nil
}

// hasProcessFault reports whether n may be down or paused. restoreNetworkFaults updates it afterwards.
func (c *Controller) hasProcessFault(n *deployment.Node) bool {
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	return c.claimed[n] != "" && c.claimed[n] != FaultPartition
}

// runNetworkFault applies byNode for fault.Duration, and fails unless a call was blocked.
func (c *Controller) runNetworkFault(ctx context.Context, fault *Fault, observation *Observation, byNode map[*deployment.Node]netfault.Faults) error {
	removeFaults, err := c.AddNetworkFaults(ctx, byNode)
	if err != nil {
		return err
	}
	fault.notifyStart()
	waitError := wait.Sleep(ctx, fault.Duration)
	blockedCount, err := removeFaults()
	observation.Detail = fmt.Sprintf("%d calls and messages were blocked", blockedCount)
	if err = errors.Join(waitError, err); err == nil && blockedCount == 0 {
		return errors.New("no effect: no call was blocked")
	}
	return err
}

func (c *Controller) injectPartition(ctx context.Context, fault *Fault, observation *Observation) error {
	targets, release, err := c.claimTargets(ctx, fault, observation)
	if err != nil {
		return err
	}
	defer release()
	byNode := map[*deployment.Node]netfault.Faults{}
	blockKey := func(on, other *deployment.Node) {
		faults := byNode[on]
		faults.BlockedKeys = append(faults.BlockedKeys, other.PublicKey)
		byNode[on] = faults
	}
	for _, target := range targets {
		byNode[target] = netfault.Faults{Isolated: fault.Scope == ScopeAll}
		for _, other := range c.Nodes {
			if !slices.Contains(targets, other) && (fault.Scope != ScopeRole || other.Role == target.Role) {
				blockKey(target, other)
				blockKey(other, target)
			}
		}
	}
	return c.runNetworkFault(ctx, fault, observation, byNode)
}

func (c *Controller) injectBlockRoutes(ctx context.Context, fault *Fault, observation *Observation) error {
	byNode := map[*deployment.Node]netfault.Faults{}
	for _, n := range c.ListNodes(deployment.RoleServer) {
		byNode[n] = netfault.Faults{BlockedInboundRoutes: addConfirmedRoutes(fault.InboundRoutes), BlockedOutboundRoutes: fault.OutboundRoutes}
		observation.Targets = append(observation.Targets, n.Name)
	}
	return c.runNetworkFault(ctx, fault, observation, byNode)
}

func (c *Controller) injectCensorship(ctx context.Context, fault *Fault, observation *Observation) error {
	fault.InboundRoutes = []string{node.FormatDeletionRoute(fault.Key)}
	return c.injectBlockRoutes(ctx, fault, observation)
}

func (c *Controller) injectWithholding(ctx context.Context, fault *Fault, observation *Observation) error {
	byNode := map[*deployment.Node]netfault.Faults{}
	for _, n := range slices.Concat(c.ListNodes(deployment.RoleServer), c.ListNodes(deployment.RoleEdge)) {
		byNode[n] = netfault.Faults{
			BlockedInboundRoutes:  []string{protocol.RouteConfirmation, protocol.RouteRelayAttest, protocol.RouteRelayBoundary, protocol.RouteRelayStatus, protocol.RouteRelayViolation, protocol.RouteProgress},
			BlockedOutboundRoutes: []string{api.RouteCosign},
			SignsUnconfirmed:      true,
		}
	}
	return c.runNetworkFault(ctx, fault, observation, byNode)
}

// addConfirmedRoutes makes a block of reads or writes apply under every confirmation policy.
func addConfirmedRoutes(routes []string) []string {
	for plain, confirmed := range map[string]string{protocol.RouteRead: protocol.RouteConfirmedRead, protocol.RouteWrite: protocol.RouteConfirmedWrite} {
		if slices.Contains(routes, plain) {
			routes = append(slices.Clip(routes), confirmed)
		}
	}
	return routes
}
