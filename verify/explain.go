package verify

import (
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Explain states in plain sentences what the file proves.
func (r *Result) Explain() []string {
	sentences := ExplainRecord(&r.Record)
	if r.Cause != nil {
		sentences = append(sentences, ExplainRecord(&r.Cause.Record)...)
	}
	finality := fmt.Sprintf("%d of %d validators locked it", len(r.Proof.Finality.Signatures), len(r.genesis.Validators))
	if !r.Proof.Finality.HasVotes(r.genesis, nil) {
		finality = fmt.Sprintf("at least %d signed blocks follow it", len(r.Proof.Finality.Descendants))
		finality += fmt.Sprintf(". In depth mode, this file proves that only if at most %d of the %d validators extend abandoned branches",
			r.Proof.CountToleratedFaults(r.genesis), len(r.genesis.Validators))
	}
	return append(sentences, fmt.Sprintf("The record is final in ledger block %d: %s.", r.Proof.Block.Height, finality))
}

// ExplainRecord describes a verified verdict or conviction in plain sentences.
// Keys are quoted and escaped. It returns nil for other records.
func ExplainRecord(record *protocol.Record) []string {
	switch {
	case record.Verdict != nil:
		return explainVerdict(record.Verdict)
	case record.Conviction != nil:
		return explainConviction(record.Conviction)
	}
	return nil
}

var reasonClauses = map[protocol.Reason]string{
	protocol.ReasonCommitmentMissing: "did not commit to its log",
	protocol.ReasonViewUnresolved:    "did not show that every checkpoint it signed is part of its log",
	protocol.ReasonLogWithheld:       "did not give the aggregators its log",
	protocol.ReasonWriteWithheld:     "did not apply a deletion that the aggregators gave it",
}

func explainVerdict(verdict *protocol.Verdict) []string {
	switch verdict.Outcome {
	case protocol.Consistent:
		return []string{fmt.Sprintf("Epoch %d is consistent: every operation attested so far lies on one valid log of %d entries.", verdict.Epoch, verdict.Audited.Size)}
	case protocol.Convicted:
		return []string{fmt.Sprintf("Epoch %d is convicted, because the ledger holds evidence against this log.", verdict.Epoch)}
	default:
		sentences := []string{
			fmt.Sprintf("Epoch %d is unverified (%s): the server %s, although the ledger was taking writes.", verdict.Epoch, verdict.Reason, reasonClauses[verdict.Reason]),
			"This is an alarm and not a conviction, because a server that is down looks the same.",
		}
		for _, checkpoint := range verdict.Unaccounted {
			sentences = append(sentences, fmt.Sprintf("Its checkpoint of %s is unaccounted for.", describeHead(checkpoint.TreeHead)))
		}
		return sentences
	}
}

func explainConviction(conviction *protocol.Conviction) []string {
	evidence := &conviction.Evidence
	sentences := []string{fmt.Sprintf("The server of directory %q is convicted by its own signatures (conviction %d, %s).",
		conviction.Descriptor.Directory, conviction.Number, evidence.Kind())}
	if served, current := evidence.Observations(); served != nil {
		sentences = append(sentences, describeServed(served))
		if current != nil {
			sentences = append(sentences, describeCurrent(current))
		}
	}
	switch {
	case evidence.Equivocation != nil:
		return append(sentences, fmt.Sprintf("It signed two logs that diverge: the one of %s is not the start of the one of %s.",
			describeHead(evidence.Equivocation.Smaller.TreeHead), describeHead(evidence.Equivocation.Larger.TreeHead)))
	case evidence.StaleRead != nil:
		return append(sentences, "No valid log contains both: versions only grow along a log, and each version has one value.")
	case evidence.Rollback != nil:
		return append(sentences, fmt.Sprintf("It signed a log of %s, and afterwards answered a read from a log of only %s.",
			describeHead(evidence.Rollback.View.TreeHead), describeHead(evidence.Rollback.Answer.Checkpoint.TreeHead)))
	}
	return append(sentences, describeInvalidEntry(protocol.NewLog(conviction.Descriptor, nil), evidence.InvalidEntry))
}

func describeInvalidEntry(log *protocol.Log, evidence *protocol.InvalidEntry) string {
	violation, _ := evidence.FindViolation(log) // the evidence is verified
	var entry protocol.Entry
	if wire.Decode(evidence.Entry, &entry) != nil {
		return fmt.Sprintf("Entry %d of its log is invalid: %s.", evidence.Index, violation)
	}
	kind := "a tick"
	if entry.Write != nil {
		kind = fmt.Sprintf("a write of key %q, %s", entry.Write.Key, describeRecord(entry.Write))
	}
	return fmt.Sprintf("Entry %d of its log (%s, at %s) is invalid: %s.", evidence.Index, kind, describeTime(&entry), violation)
}

func describeServed(served *protocol.Observation) string {
	action := "showed key %q as %s"
	if served.Read != nil {
		action = "answered a read of key %q with %s"
	} else if served.State == nil {
		action = "gave a receipt for a write of key %q, %s"
	}
	return fmt.Sprintf("At %s (entry %d) it "+action+".", describeTime(&served.Entry), served.Index, served.Key, describeRecord(served.Record()))
}

func describeCurrent(current *protocol.Observation) string {
	verb := "had"
	if current.State == nil {
		verb = "recorded"
	}
	return fmt.Sprintf("At %s (entry %d) the log that it showed to others %s %s.",
		describeTime(&current.Entry), current.Index, verb, describeRecord(current.Record()))
}

func describeRecord(record *protocol.Write) string {
	switch {
	case record == nil:
		return "no record (version 0)"
	case record.Tombstone:
		return fmt.Sprintf("version %d (revoked)", record.Version)
	}
	return fmt.Sprintf("version %d (value hash %.8s)", record.Version, record.ValueHash)
}

func describeHead(head protocol.TreeHead) string {
	return fmt.Sprintf("%d entries (root %.8s)", head.Size, head.Root)
}

// describeTime formats the server's own timestamp, on which no rule depends.
func describeTime(entry *protocol.Entry) string {
	return time.UnixMilli(int64(entry.TimestampMillis)).UTC().Format("2006-01-02 15:04:05.000 UTC")
}
