package audit_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestCosignatureCoversValues(t *testing.T) {
	for name, test := range map[string]struct {
		signerCount int
		sequence    uint64
		isUnscanned bool
		expected    audit.Suspension
	}{
		"no certificate":                       {expected: audit.SuspensionMissingValue},
		"certificate of a quorum":              {signerCount: 3},
		"certificate of 2 members":             {signerCount: 2, expected: audit.SuspensionMissingValue},
		"certificate of another configuration": {signerCount: 3, sequence: 1, expected: audit.SuspensionMissingValue},
		"unknown further values":               {signerCount: 3, isUnscanned: true, expected: audit.SuspensionMissingValue},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			m := c.members[0]
			c.requireCosignature(m, 0)
			membership, err := m.core.GetMembership()
			c.requireNoError(err)
			missing := audit.MissingValue{Index: c.server.Size(), Write: &protocol.Write{Key: "key", Version: 2}}
			certificate := api.Certificate{StagingTerms: api.StagingTerms{ConfigurationSequence: test.sequence, ValueBytes: 1 << 20, ExpiryIndex: missing.Index + 1}}
			for member, signer := range c.members[:test.signerCount] {
				certificate.Signatures = append(certificate.Signatures, api.AvailabilitySignature{
					Member: uint64(member), Signature: certificate.Sign(membership.Ledger, membership.Log, missing.Write, signer.key),
				})
				missing.Certificate = wire.Encode(&certificate)
			}
			m.log.missingValues, m.log.isUnscanned = []audit.MissingValue{missing}, test.isUnscanned
			writeKey(c.server, "key", "second")
			if c.runBlocks(1); test.expected != "" {
				c.requireSuspension(m, test.expected)
				m.log.missingValues, m.log.isUnscanned = nil, false
			}
			c.requireCosignature(m, 0)
		})
	}
}

func TestArrivingValuesDelayTheVerdictAndRaiseNoAlarm(t *testing.T) {
	c := newCluster(t, 0)
	savedSize := c.server.Size()
	for _, m := range c.members {
		m.log.valuesSize, m.log.status.IsFetchingValues = savedSize, true
	}
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.finishEpoch(5)
	c.requireOutcomes()
	if progress := c.getState(c.getHeight()).Progress; progress.Saved.Size != savedSize {
		t.Fatalf("progress is %+v; expected size %d, beyond which values are missing", progress, savedSize)
	}
	for _, m := range c.members {
		m.log.valuesSize = 0
	}
	c.finishEpoch(6)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 7)...)
}

func TestCosigningResumesWhileValuesArrive(t *testing.T) {
	c := newCluster(t, 0)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	m := c.members[0]
	m.log.valuesSize = c.server.Size()
	c.attestView(writeKey(c.server, "key", "unsaved"), 0, 1, 2)
	c.finishEpoch(1)
	c.isPostingStopped, c.isCommitmentHidden = false, false
	for _, expected := range []audit.Suspension{audit.SuspensionOverdue, ""} {
		m.log.status.IsFetchingValues = expected == ""
		c.runBlocks(3)
		if _, suspension := m.core.Cosign(); suspension != expected {
			t.Fatalf("suspension is %q with IsFetchingValues %t; expected %q", suspension, m.log.status.IsFetchingValues, expected)
		}
	}
}

func TestRetiredLogNeedsNoFurtherCommitment(t *testing.T) {
	c := newCluster(t, 0)
	c.submitTransaction("owner", protocol.Transaction{Retire: new(protocol.Retirement)})
	c.runBlocks(2)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	c.finishEpoch(2)
	c.requireOutcomes("consistent", "consistent", "consistent")
	c.attestView(c.signPaddedView(5), 0, 1, 2)
	c.finishEpoch(3)
	c.requireOutcomes("consistent", "consistent", "consistent", "unverified:view_unresolved")
}
