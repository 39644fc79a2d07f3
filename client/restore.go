package client

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// identity ties a Store to one ledger.
type identity struct {
	Ledger protocol.Hash
	// Seed derives the attestation keys, unless the application supplies its own.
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
	var stored session.Stored
	var writes []outbox.Record
	err := c.loadSession(&stored)
	if err == nil {
		writes, err = c.loadWrites()
	}
	if err != nil {
		return addStorePath(c.options.Store, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.session.Restore(c.readClock(), stored)
	c.journal.saveStatus(c.session.GetLog())
	c.resumeWrites(writes)
	c.followDirectory()
	c.applyEffects()
	return nil
}

func (c *Client) loadIdentity() (stored identity, err error) {
	found, err := loadMessage(c.options.Store, identityKey, &stored)
	switch {
	case err != nil:
	case !found:
		stored = identity{Ledger: c.network.ledgerID, Seed: protocol.GenerateHash()}
		c.journal.putMessage(func() string { return identityKey }, &stored)
	case stored.Ledger != c.network.ledgerID:
		err = fmt.Errorf("it belongs to ledger %s, but the genesis file is of ledger %s; use another state directory", stored.Ledger, c.network.ledgerID)
	}
	return stored, err
}

// loadStatuses gives the stored status of each log to the Network.
func (c *Client) loadStatuses() error {
	var lists []configurationList
	err := scanMessages(c.options.Store, configurationPrefix, func(configurations *configurationList) error {
		for _, configuration := range *configurations {
			if configuration.Sequence == 0 && configuration.Descriptor == c.network.genesis.Log.Descriptor && len(*configurations) == 1 {
				continue // The Network keeps the genesis file's copy.
			}
			if err := configuration.Validate(); err != nil {
				return err
			}
		}
		lists = append(lists, *configurations)
		return nil
	})
	if err != nil {
		return err
	}
	for _, configurations := range lists {
		var checked checkedStatus
		isChecked, err := loadMessage(c.options.Store, checkedPrefix+configurations[0].Descriptor.ComputeID().String(), &checked)
		if err != nil {
			return err
		}
		if _, err := c.network.adoptStatus(session.LogFacts{Epoch: checked.Epoch, IsChecked: isChecked, HasRelayedMembers: checked.HasRelayedMembers}, configurations); err != nil {
			return err
		}
	}
	return nil
}

// loadSession creates the session core, and reads what it must restore.
func (c *Client) loadSession(stored *session.Stored) error {
	store := c.options.Store
	identity, err := c.loadIdentity()
	if err != nil {
		return err
	}
	if err := errors.Join(c.restoreRouting(identity.Seed), c.loadStatuses(), c.restoreEdges()); err != nil {
		return err
	}
	state, log := new(session.State), c.network.current.Load()
	found, err := loadMessage(store, session.StateKey, state)
	if found {
		stored.State = state
		log, err = c.network.findLog(state.Log)
	}
	if err != nil {
		return err
	}
	// A Store without checksums may hold a damaged view, which no honest server could extend.
	for _, view := range state.ListCheckpoints() {
		if err := log.VerifyCheckpoint(view); err != nil {
			return newCorruptionError(fmt.Sprintf("the signature of its view of size %d is invalid", view.Size))
		}
	}
	facts := new(session.Facts)
	if found, err := loadMessage(store, session.FactsKey, facts); err != nil {
		return err
	} else if found && facts.Log == log.ID {
		stored.Facts = facts
		log.mergeStatus(facts.Status, nil)
	}
	last := new(session.ScheduledAttestation)
	if found, err := loadMessage(store, session.ScheduleKey, last); err != nil {
		return err
	} else if found {
		stored.Schedule = last
	}
	c.createSession(log, identity.Seed)
	if err := store.Scan(session.ReceiptPrefix, func(key string, receipt []byte) error {
		stored.Receipts = append(stored.Receipts, session.Change{Key: key, Value: bytes.Clone(receipt)})
		return nil
	}); err != nil {
		return err
	}
	if err := scanMessages(store, session.VersionPrefix, func(seen *session.SeenVersion) error {
		stored.Versions = append(stored.Versions, *seen)
		return nil
	}); err != nil {
		return err
	}
	for prefix, hashes := range map[string]*[]protocol.Hash{session.CoveredPrefix: &stored.CoveredHashes, session.MatchedPrefix: &stored.MatchedHashes} {
		if err := scanMessages(store, prefix, func(hash *protocol.Hash) error {
			*hashes = append(*hashes, *hash)
			return nil
		}); err != nil {
			return err
		}
	}
	return scanMessages(store, session.AttestationPrefix, func(attestation *session.Attestation) error {
		if len(attestation.Views) == 0 {
			return fmt.Errorf("attestation %s has no view", attestation.Hash())
		}
		stored.Attestations = append(stored.Attestations, attestation)
		return nil
	})
}
