package diagnosis

import (
	"fmt"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

// getToleratedBlocks returns how long after its window an epoch may be undecided, allowing for the deadline and a fork.
func (o *Observation) getToleratedBlocks() uint64 {
	return o.Genesis.Ledger.DeadlineBlocks + protocol.MaxForkDepth
}

func (o *Observation) countWaitedBlocks(epoch uint64) uint64 {
	return subtractSaturating(o.Audit.TipHeight+o.getTipAgeSlots(), o.Genesis.Ledger.WindowEndHeight(epoch))
}

func (d *Diagnosis) checkVerdicts(o *Observation) {
	if d.IsLedgerAtFault {
		d.NextVerdict = "waits for the validators: " + strings.ToLower(d.Problems[0].Title)
	} else {
		d.NextVerdict = o.describeNextVerdict()
	}
	if o.Audit == nil {
		return
	}
	final, epoch := o.Audit.Final, o.Audit.Tip.NextEpoch
	if d.HasProblem(ledgerStalled) {
		epoch = final.NextEpoch
	}
	if d.DelaySeconds = o.convertToSeconds(o.countWaitedBlocks(epoch)); o.countWaitedBlocks(epoch) > o.getToleratedBlocks() && d.IsLedgerReachable() {
		d.addProblemf(verdictLate, "the attestation window of epoch %d ended %d s ago", epoch, d.DelaySeconds)
	}
	if status := o.getLogStatus(); final.ConvictionCount > 0 {
		d.addProblemf(convicted, "its own signatures prove a violation; final convictions: %d", final.ConvictionCount)
	} else if status != nil && status.Unverified {
		d.addProblemf(unverified, "the server has not accounted for epoch %d", status.DecidedEpochs-1)
	}
	if final.Retired {
		d.addProblemf(retired, "generation %d takes no writes until the migration is complete", final.Descriptor().Generation)
	}
}

func (o *Observation) describeNextVerdict() string {
	tip, final := o.Audit.Tip, o.Audit.Final
	if o.Audit.TipHeight < o.Genesis.Ledger.WindowEndHeight(tip.NextEpoch) {
		if tip.NextEpoch > final.NextEpoch {
			return fmt.Sprintf("epoch %d is decided and waits for finality", final.NextEpoch)
		}
		return fmt.Sprintf("epoch %d is still taking attestations", tip.NextEpoch)
	}
	delay := tip.GetDelay(tip.NextEpoch)
	cause := fmt.Sprint("reports from the aggregators ", listURLs(delay.MissingReports))
	if len(delay.MissingBundles) > 0 {
		cause = fmt.Sprint("bundles from the aggregators ", listURLs(delay.MissingBundles))
	} else if delay.Server != 0 {
		cause = fmt.Sprintf("the server (%s)", delay.Server)
	}
	return fmt.Sprintf("epoch %d has waited %d s for %s", delay.Epoch, o.convertToSeconds(o.countWaitedBlocks(delay.Epoch)), cause)
}

func listURLs(endpoints []protocol.Endpoint) (urls urlList) {
	for _, endpoint := range endpoints {
		urls = append(urls, endpoint.URL)
	}
	return urls
}
