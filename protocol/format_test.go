package protocol_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	log, key := protocol.NewLog(*formattest.NewSample[protocol.LogDescriptor](), nil), protocol.NewKeyFromSeed([32]byte{1})
	ledgerID, hash, header := protocol.Hash{1}, protocol.Hash{2}, formattest.NewSample[protocol.Header]()
	write, tick := formattest.NewSample[protocol.Write](), formattest.NewSample[protocol.Entry]()
	write.Tombstone, tick.Write = false, nil
	checkpoint := log.SignCheckpoint(*formattest.NewSample[protocol.TreeHead](), key)
	formats := map[string]any{
		"write": write, "write statement": log.WriteStatement(write), "tombstone entry": formattest.NewSample[protocol.Entry](), "tick entry": tick,
		"log descriptor": &log.LogDescriptor, "log ID": &log.ID, "signed checkpoint": &checkpoint,
		"signed commitment": new(log.SignCommitment(ledgerID, 3, checkpoint, key)),
		"operation":         formattest.NewSample[protocol.Operation](), "attestation statement": formattest.NewSample[protocol.Attestation]().Statement(),
		"acknowledgment statement": log.AcknowledgmentStatement(3, hash),
		"signed transaction":       protocol.Transaction{Retire: new(protocol.Retirement)}.Seal(ledgerID, log.ID, key),
		"header":                   header, "header hash": new(header.Hash()), "record leaf": new(header.HashRecord([]byte{3})),
		"block statement": protocol.BlockStatement(ledgerID, hash), "vote statement": protocol.VoteStatement(ledgerID, 3, hash),
		"proposal statement": protocol.ProposalStatement(ledgerID, hash),
		"genesis file":       formattest.NewSample[protocol.Genesis](), "ledger ID": new(formattest.NewSample[protocol.Genesis]().ID()),
	}
	formattest.AddVariants[protocol.Transaction](formats, "transaction")
	formattest.AddVariants[protocol.Report](formats, "report")
	formattest.AddVariants[protocol.Report](formats, "report without values")
	for _, report := range []any{formats["report OK"], formats["report Held"], formats["transaction Report"].(*protocol.Transaction).Report} {
		report.(*protocol.Report).OmitsValues = false
	}
	formats["transaction Report"].(*protocol.Transaction).Report.Start = nil
	formats["transaction Report"].(*protocol.Transaction).Report.Abort = nil
	formats["transaction Report"].(*protocol.Transaction).Report.ProposalStart = nil
	delete(formats, "report without values ProposalStart")
	delete(formats, "report without values Start")
	delete(formats, "report without values Abort")
	formattest.AddVariants[protocol.Evidence](formats, "evidence")
	formattest.AddVariants[protocol.Record](formats, "record")
	for _, outcome := range []protocol.Outcome{protocol.Convicted, protocol.Unverified} {
		verdict := formattest.NewSample[protocol.Verdict]()
		verdict.Outcome, formats["verdict "+outcome.String()] = outcome, verdict
	}
	boundWrite, boundDescriptor := *write, log.LogDescriptor
	boundWrite.Binding, boundDescriptor.WriteNonce = *formattest.NewSample[protocol.Binding](), 300
	formats["bound write"], formats["bound write statement"], formats["bound log descriptor"] = &boundWrite, log.WriteStatement(&boundWrite), &boundDescriptor
	formats["bound endorsement"] = &protocol.ReadResult{Endorsement: new(boundWrite.GetEndorsement())}
	formattest.CompareWithFixture(t, formats)
	formattest.RequireLeadingVersion(t, new(protocol.Entry), new(protocol.Operation), new(protocol.Attestation),
		new(protocol.Transaction), new(protocol.Header), new(protocol.Record))
}
