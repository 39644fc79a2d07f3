package consensus

import (
	"cmp"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
)

// upgradeTimeoutEpochs bounds how long running validators without the latest rules delay a quorum that has them.
const upgradeTimeoutEpochs = 120

// endorseRules announces the latest rules that this validator can execute, and asks for those of its peers.
func (c *Core) endorseRules() {
	active, latest := c.config.Application.GetRulesVersions(c.tree.final.state)
	c.endorseStatement(TopicRulesVersion, api.UpgradeStatement(c.ledgerID, latest), active < latest)
}

// requestRulesEndorsement repairs lost endorsements, from one peer per slot, until the upgrade is final.
func (c *Core) requestRulesEndorsement() {
	active, latest := c.config.Application.GetRulesVersions(c.tree.final.state)
	if peer := c.getGossipPeer(); active < latest && c.endorsements[TopicRulesVersion].signatures[peer] == nil {
		c.sendEndorsement(peer, TopicRulesVersion, true)
	}
}

// listOutdatedValidators returns the running validators that have not endorsed the latest rules, until those are active.
func (c *Core) listOutdatedValidators() (outdated []int) {
	active, latest := c.config.Application.GetRulesVersions(c.tree.getTip().state)
	for validator, signature := range c.endorsements[TopicRulesVersion].signatures {
		if active < latest && signature == nil && c.isRecentlyActive(&c.peers[validator]) {
			outdated = append(outdated, validator)
		}
	}
	return outdated
}

// buildUpgrade returns the transaction that activates the latest rules on the tip, or nil. An outdated validator cannot follow
// the chain afterwards, so during a rolling upgrade the quorum waits for the others. A new ledger does not wait.
func (c *Core) buildUpgrade() []byte {
	tip := c.tree.getTip()
	active, latest := c.config.Application.GetRulesVersions(tip.state)
	signatures := c.endorsements[TopicRulesVersion].listSignatures(c.genesis.GetValidatorQuorum())
	if active >= latest || signatures == nil {
		return nil
	}
	epoch := c.genesis.Ledger.EpochAt(tip.Header.Height)
	c.upgradeDeadlineEpoch = cmp.Or(c.upgradeDeadlineEpoch, epoch+upgradeTimeoutEpochs)
	if epoch > 0 && epoch < c.upgradeDeadlineEpoch && len(c.listOutdatedValidators()) > 0 {
		return nil
	}
	return (&api.Upgrade{RulesVersion: latest, Signatures: signatures}).EncodeTransaction()
}
