package audit

import (
	"cmp"

	"github.com/tallyrod/tallyrod/protocol"
)

// CheckRetirement returns nil if sealed is the owner's retirement of log, or its registration of a successor.
func CheckRetirement(sealed []byte, ledgerID protocol.Hash, log *protocol.Log) error {
	transaction, err := protocol.OpenTransaction(sealed, ledgerID, log.Cache)
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	successor := transaction.Configure
	isSuccessor := successor != nil && successor.Descriptor.Directory == log.Directory && successor.Descriptor.Generation > log.Generation
	if !isSuccessor && (transaction.Retire == nil || transaction.Log != log.ID) {
		return protocol.Errorf(protocol.CodeInvalid, "transaction does not retire log %s", log.ID)
	}
	if transaction.Sender != log.Owner {
		return protocol.Errorf(protocol.CodeForbidden, "sender is %s; only the directory owner may retire a log", transaction.Sender)
	}
	return nil
}

func (c *Core) markRetired() {
	if !c.suspension.isRetired {
		c.suspension.isRetired = true
		c.putSuspension()
	}
}

// Retire ends cosigning permanently if sealed passes CheckRetirement. A recovered node also returns
// its last head. One outside group 0 signs as member 0: until a handover is complete, only replaced members know what they confirmed.
func (c *Core) Retire(sealed []byte) (*protocol.LastHead, error) {
	if err := CheckRetirement(sealed, c.ledgerID, c.config.Identity); err != nil {
		return nil, err
	}
	c.markRetired()
	if err := c.checkRecovery(); err != nil {
		return nil, err
	}
	membership, err := c.GetMembership()
	if err != nil {
		membership = &Membership{Cosigners: protocol.NewCosigners(c.ledgerID, c.config.Identity, c.final.ConfigurationAt(c.header.epoch))}
	}
	c.refreshLog()
	last := membership.SignLastHead(c.getLastHead(), membership.Member, c.config.Key)
	return &last, c.err
}

// getLastHead returns a head that extends every one that this node has cosigned.
func (c *Core) getLastHead() protocol.TreeHead {
	if _, isUnproven := c.findView(c.suspension.retained); isUnproven {
		return c.suspension.retained // Nothing was cosigned since the snapshot.
	}
	size := c.config.Log.GetStatus().Size
	if size == 0 {
		return new(protocol.Frontier).Head()
	}
	head, err := c.config.Log.HeadAt(size)
	c.err = cmp.Or(c.err, err)
	return head
}
