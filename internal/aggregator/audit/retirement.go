package audit

import "github.com/tallyrod/tallyrod/protocol"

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
	head := new(protocol.Frontier).Head()
	if _, isUnproven := c.findView(c.suspension.retained); isUnproven {
		head = c.suspension.retained // Nothing was cosigned since the snapshot.
	} else if c.log.Size > 0 {
		if head, err = c.config.Log.HeadAt(c.log.Size); err != nil {
			return nil, err
		}
	}
	return new(membership.SignLastHead(head, membership.Member, c.config.Key)), nil
}
