package cheat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/protocol"
)

// Outcomes of a cheat that are not verdicts.
const (
	outcomeMissed   = "missed"
	outcomeNoEffect = "no_effect"
)

// scoreOutcome waits for the final records that decide the trial and fills in its result.
func (t *trial) scoreOutcome(ctx context.Context) error {
	t.result.Epoch = t.epoch
	if t.expectedOutcome == protocol.Convicted {
		if err := t.scoreConviction(ctx); err != nil {
			return err
		}
		t.reportResult()
		if err := t.runCleanups(); err != nil {
			return err
		}
	}
	view, err := t.monitor.waitUntil(ctx, func(view ledgerView) bool { return view.hasVerdict(t.epoch) })
	if err != nil {
		return fmt.Errorf("epoch %d has no final verdict: %w", t.epoch, err)
	}
	outcome := view.verdicts[t.epoch].Outcome
	if t.expectedOutcome != protocol.Convicted {
		t.setOutcome(outcome, view.verdictTimes[t.epoch])
	}
	if isHarmless := t.expectedOutcome == protocol.Consistent; isHarmless != (outcome == protocol.Consistent) && (!isHarmless || !t.hasServerCheated()) {
		return fmt.Errorf("the covering epoch %d is %s; expected %s", t.epoch, outcome, t.expectedOutcome)
	}
	if t.confirmEffect != nil {
		return t.confirmEffect(ctx, view)
	}
	return nil
}

func (t *trial) setOutcome(outcome protocol.Outcome, finalTime time.Time) {
	t.result.Outcome, t.result.CheatToVerdictSeconds = outcome.String(), finalTime.Sub(t.cheatTime).Seconds()
	if !t.attestationTime.IsZero() {
		t.result.AttestationToVerdictSeconds = max(0, finalTime.Sub(t.attestationTime).Seconds())
	}
}

// scoreConviction requires the trial's own conviction no later than the verdict of the epoch after the covering one.
func (t *trial) scoreConviction(ctx context.Context) error {
	var first, named *finalConviction
	scannedCount := 0
	_, err := t.monitor.waitUntil(ctx, func(view ledgerView) bool {
		for ; scannedCount < len(view.convictions); scannedCount++ {
			conviction := &view.convictions[scannedCount]
			if !t.hasSignedAny(listEvidenceCheckpoints(&conviction.Evidence)) {
				continue
			}
			if first == nil {
				first = conviction
			}
			if named == nil && t.isKeyNamed(&conviction.Evidence) {
				named = conviction
			}
		}
		return named != nil || (first != nil && len(t.namedKeys) == 0) || view.hasVerdict(t.epoch+1)
	})
	if first == nil {
		t.result.Outcome = outcomeMissed
		return wrapCause(fmt.Sprintf("no final conviction through epoch %d rests on a checkpoint of this cheat", t.epoch+1), err)
	}
	t.setOutcome(protocol.Convicted, first.finalTime)
	t.result.Evidence, t.result.Conviction = first.Evidence.Kind(), &first.Number
	if named != nil {
		served, current := named.Evidence.Observations()
		t.result.Conviction, t.result.Key = &named.Number, served.Key
		t.result.ServedVersion, t.result.CurrentVersion = served.Record().GetVersion(), current.Record().GetVersion()
	} else if len(t.namedKeys) > 0 {
		return wrapCause(fmt.Sprintf("receipts were available, but no conviction names two records of %q", t.namedKeys), err)
	}
	return nil
}

// DescribeResult returns the progress line of a scored cheat.
func DescribeResult(result report.Cheat) string {
	if result.Detail != "" {
		return fmt.Sprintf("cheat %s failed: %s", result.Kind, result.Detail)
	}
	line := fmt.Sprintf("cheat %s: %s after %.1f s", result.Kind, result.Outcome, result.CheatToVerdictSeconds)
	if result.Confirmation != "" {
		line += " under " + result.Confirmation
	}
	if result.IsVictimProtected {
		return line + "; the victim's SDK refused the response"
	}
	return line
}

// wrapCause returns an error with message, which wraps cause unless that is nil.
func wrapCause(message string, cause error) error {
	if cause != nil {
		return fmt.Errorf("%s: %w", message, cause)
	}
	return errors.New(message)
}

// isKeyNamed reports whether evidence shows the trial's answer for one of its keys and a different record.
func (t *trial) isKeyNamed(evidence *protocol.Evidence) bool {
	served, current := evidence.Observations()
	if served == nil || current == nil || !slices.Contains(t.namedKeys, served.Key) || !t.hasSignedAny([]protocol.Checkpoint{served.Checkpoint}) {
		return false
	}
	servedRecord, currentRecord := served.Record(), current.Record()
	if servedRecord == nil || currentRecord == nil {
		return servedRecord != currentRecord
	}
	return *servedRecord != *currentRecord
}
