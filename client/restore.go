package client

import (
	"bytes"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// identity ties a Store to one ledger.
type identity struct {
	Ledger protocol.Hash
	// Seed is that of the attestation key, unless the application supplies its own.
	Seed protocol.Hash
}

// Code implements wire.Message.
func (i *identity) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	i.Ledger.Code(c)
	i.Seed.Code(c)
}

// restore loads the client's state from its Store and resumes the work that it holds.
func (c *Client) restore() error {
	c.journal = &journal{store: c.options.Store}
	for _, load := range []func() error{c.loadIdentity, c.loadSession, c.loadAttestations, c.loadWrites} {
		if err := load(); err != nil {
			return addStorePath(c.options.Store, err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session.Unattested {
		c.scheduleAttestation()
	}
	c.resumeWrites()
	c.followDirectory()
	c.scheduleRetry(0)
	return nil
}

func (c *Client) loadIdentity() error {
	var stored identity
	found, err := loadMessage(c.options.Store, identityKey, &stored)
	switch {
	case err != nil:
		return err
	case !found:
		stored = identity{Ledger: c.network.ledgerID, Seed: protocol.GenerateHash()}
		c.journal.putMessage(func() string { return identityKey }, &stored)
	case stored.Ledger != c.network.ledgerID:
		return fmt.Errorf("it belongs to ledger %s, but the genesis file is of ledger %s; use another state directory", stored.Ledger, c.network.ledgerID)
	}
	if c.options.AttestationKey == nil {
		c.options.AttestationKey = protocol.NewKeyFromSeed(stored.Seed)
	}
	return nil
}

func (c *Client) loadSession() error {
	store := c.options.Store
	err := scanMessages(store, configurationPrefix, func(configurations *configurationList) error {
		for _, configuration := range *configurations {
			if err := configuration.Validate(); err != nil {
				return err
			}
		}
		_, err := c.network.adoptConfigurations(*configurations)
		return err
	})
	if err != nil {
		return err
	}
	var stored session
	if found, err := loadMessage(store, sessionKey, &stored); !found {
		return err
	}
	c.session = stored
	if c.log, err = c.network.findLog(stored.Log); err != nil {
		return err
	}
	return store.Scan(receiptPrefix, func(key string, receipt []byte) error {
		if len(c.session.receipts) < c.options.MaxReceipts {
			c.session.receipts = append(c.session.receipts, bytes.Clone(receipt))
		} else {
			c.journal.putMessage(func() string { return key }, nil)
		}
		return nil
	})
}

func (c *Client) loadAttestations() error {
	return scanMessages(c.options.Store, attestationPrefix, func(sealed *sealedAttestation) error {
		if len(sealed.Views) == 0 {
			return fmt.Errorf("attestation %s has no view", sealed.Hash())
		}
		if c.options.MaxReceipts < 0 {
			sealed.Receipts = nil
		}
		c.attestations = append(c.attestations, sealed)
		return nil
	})
}

func (c *Client) loadWrites() error {
	return scanMessages(c.options.Store, writePrefix, func(write *outboxWrite) error {
		c.createOutbox()
		c.outbox.writes, c.outbox.nextSequence = append(c.outbox.writes, write), write.Sequence+1
		c.outbox.byteCount += write.getCost()
		return nil
	})
}
