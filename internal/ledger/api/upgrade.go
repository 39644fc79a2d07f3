package api

import (
	"bytes"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var upgradePrefix = protocol.Statement("upgrade")

// Upgrade activates a version of the application's rules. A block's leader adds it as a transaction.
type Upgrade struct {
	RulesVersion uint64
	// Signatures are those of a quorum of validators on UpgradeStatement, in ascending validator order.
	Signatures []protocol.ValidatorSignature
}

// Code implements wire.Message.
func (u *Upgrade) Code(c *wire.Codec) {
	c.Uint(&u.RulesVersion)
	wire.List(c, &u.Signatures, protocol.MaxValidators)
}

// UpgradeStatement returns the bytes that a validator signs if it can execute rulesVersion.
func UpgradeStatement(ledgerID protocol.Hash, rulesVersion uint64) []byte {
	return protocol.Statement("rules-version", &ledgerID, protocol.Uint(rulesVersion))
}

// EncodeTransaction returns the transaction that holds u.
func (u *Upgrade) EncodeTransaction() []byte { return wire.Append(bytes.Clone(upgradePrefix), u) }

// IsUpgrade reports whether transaction has the prefix of Upgrade.EncodeTransaction.
func IsUpgrade(transaction []byte) bool { return bytes.HasPrefix(transaction, upgradePrefix) }

// DecodeUpgrade is the inverse of Upgrade.EncodeTransaction. It verifies no signature.
func DecodeUpgrade(transaction []byte) (*Upgrade, error) {
	upgrade := new(Upgrade)
	return upgrade, wire.Decode(bytes.TrimPrefix(transaction, upgradePrefix), upgrade)
}

// Verify checks the signatures against genesis. cache may be nil.
func (u *Upgrade) Verify(genesis *protocol.Genesis, cache *protocol.SignatureCache) error {
	return genesis.VerifyValidatorSignatures(cache, UpgradeStatement(genesis.ID(), u.RulesVersion), u.Signatures, genesis.GetValidatorQuorum())
}
