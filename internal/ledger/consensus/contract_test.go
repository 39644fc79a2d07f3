package consensus

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// firstRulesContract cannot execute an upgrade.
type firstRulesContract struct{ api.Application }

func (firstRulesContract) GetRulesVersions(api.State) (active, latest uint64) { return 1, 1 }

func (c firstRulesContract) BeginBlock(parent api.State, height uint64) api.Execution {
	return firstRulesExecution{c.Application.BeginBlock(parent, height)}
}

type firstRulesExecution struct{ api.Execution }

func (e firstRulesExecution) Apply(transaction []byte) error {
	if api.IsUpgrade(transaction) {
		return errors.New("unknown transaction")
	}
	return e.Execution.Apply(transaction)
}

// newContractCluster runs the audit contract on 7 validators, of which the first upgradedCount have the latest rules.
func newContractCluster(t *testing.T, mode protocol.FinalityMode, upgradedCount int) *cluster {
	genesis := ledgertest.NewGenesis(7, mode)
	genesis.Log = protocoltest.NewGenesis(1).Log
	return newClusterWithApplications(t, genesis, 1, func(index int) api.Application {
		if index < upgradedCount {
			return contract.New(genesis, testCache)
		}
		return firstRulesContract{contract.New(genesis, testCache)}
	})
}

func (c *cluster) upgradeValidator(m *member) {
	m.application = contract.New(c.genesis, testCache)
	c.start(m)
}

func (m *member) getContractState() *contract.State { return m.getTip().state.(*contract.State) }

func (c *cluster) requireFinalRulesVersion(m *member, expected uint64) {
	c.t.Helper()
	if actual := m.core.GetStatus(api.StatusRequest{}).RulesVersion; actual != expected {
		c.t.Fatalf("slot %d: validator %d has rules version %d; expected %d", c.getSlot(), m.index, actual, expected)
	}
}

func TestNewLedgerActivatesTheLatestRulesAtOnce(t *testing.T) {
	c := newContractCluster(t, protocol.FinalityQuorum, 5)
	if c.runSlots(2); c.members[0].getContractState().GetRulesVersion() != contract.LatestRulesVersion {
		t.Fatal("the first blocks did not activate the latest rules")
	}
}

func TestRollingUpgradeWaitsForTheLastValidator(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		c := newContractCluster(t, mode, 0)
		c.runSlots(c.genesis.Ledger.EpochBlocks)
		for _, m := range c.members {
			c.requireFinalRulesVersion(c.members[0], 1)
			c.upgradeValidator(m)
			c.runSlots(24)
			c.requireNormal()
			if outdated := m.core.GetStatus(api.StatusRequest{}).OutdatedValidators; len(outdated) != len(c.members)-1-m.index {
				t.Fatalf("validator %d lists the outdated validators %v", m.index, outdated)
			}
		}
		c.requireFinalRulesVersion(c.members[0], contract.LatestRulesVersion)
	})
}

func TestMinorityDelaysAnUpgradeOnlyUntilTheTimeoutAndRejoins(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		c := newContractCluster(t, mode, 4)
		c.runSlots(c.genesis.Ledger.EpochBlocks)
		c.upgradeValidator(c.members[4])
		c.runSlots(24)
		c.requireFinalRulesVersion(c.members[0], 1)
		for _, m := range c.members[:5] {
			m.core.upgradeDeadlineEpoch -= upgradeTimeoutEpochs - 1
		}
		c.runSlots(c.genesis.Ledger.EpochBlocks + 10)
		c.requireFinalRulesVersion(c.members[0], contract.LatestRulesVersion)
		c.upgradeValidator(c.members[5])
		c.upgradeValidator(c.members[6])
		c.runSlots(30)
		c.requireNormal()
	})
}

func (c *cluster) submitDirectAttestation(m *member, log *protocoltest.Log, client string, number uint64, view protocol.Checkpoint) (*protocol.Attestation, error) {
	attestation, key := &protocol.Attestation{Log: log.ID, RejectedCount: number, Views: []protocol.Checkpoint{view}}, protocoltest.NewKey(client)
	attestation.Sign(key)
	return attestation, c.submit(m, protocol.Transaction{DirectAttestation: attestation}.Seal(c.genesis.ID(), log.ID, key))
}

func TestFloodDisplacesNoAcceptedDirectAttestation(t *testing.T) {
	for name, usesOneKey := range map[string]bool{"new views from one key": true, "one view from new keys": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, log := newContractCluster(t, protocol.FinalityQuorum, 7), protocoltest.NewLog()
			c.runSlots(4)
			view := log.AppendTick(protocol.Hash{})
			var victims []*protocol.Attestation
			for round := range uint64(3) {
				for number := 50 * round; number < 50*(round+1); number++ {
					sender := fmt.Sprint("flooder", number)
					if usesOneKey {
						sender, view = "flooder", log.AppendTick(protocol.Hash{})
					}
					for _, m := range c.members {
						if _, err := c.submitDirectAttestation(m, log, sender, number, view); err != nil && !protocol.HasCode(err, protocol.CodeOverloaded) {
							t.Fatal(err)
						}
					}
				}
				for range 10 { // more than a block takes
					victim, err := c.submitDirectAttestation(c.members[0], log, fmt.Sprint("victim", len(victims)), 0, log.AppendTick(protocol.Hash{}))
					if victims = append(victims, victim); err != nil {
						t.Fatal(err)
					}
				}
				c.runSlots(1)
			}
			c.runSlots(12) // after the first 32 of an epoch, a block takes one
			for index, victim := range victims {
				if _, found := c.members[0].getContractState().LatestLog().FindDirectAttestation(victim.Hash()); !found {
					t.Errorf("the attestation of victim %d is not on the ledger", index)
				}
			}
		})
	}
}
