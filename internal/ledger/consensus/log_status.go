package consensus

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// logStatusState is the log status after the final block with blockHash.
type logStatusState struct {
	blockHash protocol.Hash
	status    *protocol.LogStatus
	// proof is nil until the witness count of validators have endorsed status.
	proof *protocol.LogStatusProof
}

// GetLogStatusProof returns the proof of the status after the final block. It is nil during recovery, and for about
// one message delay after the status has changed. The same pointer is returned for as long as the status is the same.
func (c *Core) GetLogStatusProof() *protocol.LogStatusProof {
	if c.err != nil || c.recovery.isActive {
		return nil
	}
	return c.logStatus.proof
}

// updateLogStatus endorses the status after the final block.
func (c *Core) updateLogStatus() {
	if c.logStatus.blockHash == c.tree.final.hash {
		return
	}
	status, err := c.config.Application.GetLogStatus(c.tree.final.state, c.findRecord)
	if err != nil {
		c.halt(fmt.Errorf("derive the log status at height %d: %w", c.tree.final.Header.Height, err))
		return
	}
	c.logStatus.blockHash = c.tree.final.hash
	if c.endorseStatement(TopicLogStatus, status.Statement(c.ledgerID), c.recovery.isActive) {
		c.logStatus.status, c.logStatus.proof = status, nil
		c.completeLogStatusProof()
	}
}

func (c *Core) completeLogStatusProof() {
	if c.logStatus.proof != nil {
		return
	}
	if signatures := c.endorsements[TopicLogStatus].listSignatures(c.genesis.GetValidatorWitnessCount()); signatures != nil {
		c.logStatus.proof = &protocol.LogStatusProof{Ledger: c.ledgerID, Status: *c.logStatus.status, Signatures: signatures}
	}
}

// requestLogStatusEndorsements repairs lost endorsements.
func (c *Core) requestLogStatusEndorsements() {
	if c.logStatus.proof == nil {
		c.sendEndorsement(Broadcast, TopicLogStatus, true)
	}
}

// findRecord returns the final record with label, or nil.
func (c *Core) findRecord(label string) ([]byte, error) {
	var labelled protocol.RecordRequest
	if found, err := c.read(labelPrefix+label, &labelled); !found {
		return nil, err
	}
	var record api.Record
	err := c.readRequired(getRecordKey(labelled.Index), &record)
	return record.Data, err
}
