package diagnosis

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/protocol"
)

func (d *Diagnosis) checkServers(o *Observation) {
	var failures urlList
	for _, report := range o.Servers {
		if report.Status == nil {
			failures = append(failures, report.URL+" is unreachable")
		} else if report.Status.Reason != "" {
			failures = append(failures, fmt.Sprintf("%s reports %.1024q", report.URL, report.Status.Reason))
		}
	}
	if serving, _ := splitReports(o.Servers, func(status *server.Status) bool { return status.Reason == "" && status.Role != roleEdge }); len(serving) == 0 {
		d.addProblemf(noServer, "%s", failures)
	} else if len(failures) > 0 {
		d.addProblemf(serverDown, "%s", failures)
	}
	if affected, _ := splitReports(o.Servers, func(status *server.Status) bool { return status.LostValueCount > 0 }); len(affected) > 0 {
		d.addProblemf(valuesLost, "a server reports %d current values that neither the bucket nor any replica has", affected[0].LostValueCount)
	}
	if affected, _ := splitReports(o.Servers, func(status *server.Status) bool { return status.LostHashGroupCount > 0 }); len(affected) > 0 {
		d.addProblemf(hashesLost, "a server reports %d groups that neither the bucket nor any aggregator has provided, so clients with older views fail", affected[0].LostHashGroupCount)
	}
	d.checkRestart(o)
}

// checkRestart applies the rule of recovery: a restarted voter needs a majority of the voters among the others.
func (d *Diagnosis) checkRestart(o *Observation) {
	var latest server.Status
	for _, report := range o.Servers {
		if status := report.Status; status != nil && len(status.Voters) > 0 && status.Term >= latest.Term && (status.Term > latest.Term || latest.Role != server.RoleLeader) {
			latest = *status
		}
	}
	if len(latest.Voters) == 0 {
		d.Restart = "unknown: no server reports the voters"
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(o.Servers), func(report Report[server.Status]) bool { return o.NotReadyReasons[report.URL] != "" })
	ready, _ := splitReports(candidates, func(status *server.Status) bool {
		return slices.Contains(latest.Voters, status.PublicKey) && status.Reason == "" && !status.Recovering && status.MissingEntries == 0 && !status.LacksValues
	})
	majority := len(latest.Voters)/2 + 1
	if d.IsRestartSafe = len(ready) > majority; d.IsRestartSafe {
		d.Restart = fmt.Sprintf("safe, one at a time: %d of %d voters are ready", len(ready), len(latest.Voters))
	} else {
		d.Restart = fmt.Sprintf("UNSAFE: %d of %d voters are ready, and a restarted voter needs %d others. Restart no ready voter", len(ready), len(latest.Voters), majority)
	}
}

func (o *Observation) isAggregatorRunning(status *aggregator.Status) bool {
	return o.Audit == nil || (!status.IsDiskFull && status.Log == o.Audit.Final.ID && status.TipHeight+o.Genesis.Ledger.EpochBlocks >= o.Audit.TipHeight)
}

func getQuorum(group []Report[aggregator.Status]) int {
	return make(protocol.AggregatorGroup, len(group)).Quorum()
}

func (o *Observation) lacksQuorum(group []Report[aggregator.Status]) bool {
	running, _ := splitReports(group, o.isAggregatorRunning)
	return len(running) < getQuorum(group)
}

func (d *Diagnosis) checkAggregators(o *Observation) {
	for _, group := range o.AggregatorGroups {
		if running, downURLs := splitReports(group, o.isAggregatorRunning); o.lacksQuorum(group) {
			d.addProblemf(noAggregatorQuorum, "%d of %d, and a verdict needs %d; on another log, out of disk space, unreachable or behind the ledger: %s", len(running), len(group), getQuorum(group), downURLs)
		} else if len(downURLs) > 0 {
			d.addProblemf(aggregatorDown, "on another log, out of disk space, unreachable or behind the ledger: %s", downURLs)
		}
		var lowURLs urlList
		for _, report := range group {
			if report.Status != nil && report.Status.IsDiskLow {
				lowURLs = append(lowURLs, report.URL)
			}
		}
		if len(lowURLs) > 0 {
			d.addProblemf(diskLow, "%s; the servers refuse puts while %d members of a group are low", lowURLs, len(group)-getQuorum(group)+1)
		}
	}
	group := o.AggregatorGroups[0]
	if withheld, _ := splitReports(group, func(status *aggregator.Status) bool { return status.WithheldKey != "" }); len(withheld) > len(group)-getQuorum(group) {
		var keys []string
		for _, status := range withheld {
			keys = append(keys, status.WithheldKey)
		}
		slices.Sort(keys)
		d.addProblemf(writeWithheld, "%d of %d aggregators cosign nothing until it deletes key %.1024q", len(withheld), len(group), slices.Compact(keys))
	}
	if withheld, _ := splitReports(group, func(status *aggregator.Status) bool {
		return status.PolicySuspension != "" && status.PolicySuspension != status.Suspension
	}); len(withheld) > len(group)-getQuorum(group) {
		d.addProblemf(noConfirmation, "%d of %d aggregators report that the log's owner policy is not the ledger's, so a replaced key may still write", len(withheld), len(group))
	}
	if waiting, _ := splitReports(group, func(status *aggregator.Status) bool { return status.AwaitsEveryPeer }); len(waiting) > 0 {
		d.addProblemf(nodeNotReady, "%d of %d aggregators have restarted since the conviction, and answer no fallback reads until they have heard from every peer and hold its last head; start each member that is down", len(waiting), len(group))
	}
	cosigning, _ := splitReports(group, func(status *aggregator.Status) bool { return status.Suspension == "" })
	if suspended, _ := splitReports(group, func(status *aggregator.Status) bool { return status.Suspension != "" }); len(cosigning) < getQuorum(group) && len(suspended) > 0 {
		d.addProblemf(noConfirmation, "%d of %d aggregators cosign; one gives the reason %.200q", len(cosigning), len(group), suspended[0].Suspension)
	} else if o.AreConfirmationsMissing && !o.lacksQuorum(group) && !d.HasProblem(noServer) {
		d.addProblemf(noConfirmation, "no server provides a confirmation of its latest checkpoint, although %d of %d aggregators cosign", len(cosigning), len(group))
	}
}

// checkReadiness names the nodes that look healthy in their status, but whose disk is blocked or lacks data.
func (d *Diagnosis) checkReadiness(o *Observation) {
	failures := describeUnreadyNodes(o, o.Servers, func(status *server.Status) bool { return status.Reason == "" })
	failures = append(failures, describeUnreadyNodes(o, slices.Concat(o.AggregatorGroups...), o.isAggregatorRunning)...)
	if len(failures) > 0 {
		d.addProblemf(nodeNotReady, "%s", failures)
	}
}

// describeUnreadyNodes omits the nodes that isWorking refuses, because other problems name them.
func describeUnreadyNodes[Status any](o *Observation, reports []Report[Status], isWorking func(*Status) bool) (failures urlList) {
	for _, report := range reports {
		if reason := o.NotReadyReasons[report.URL]; reason != "" && report.Status != nil && isWorking(report.Status) {
			failures = append(failures, fmt.Sprintf("%s reports %.1024q", report.URL, reason))
		}
	}
	return failures
}
