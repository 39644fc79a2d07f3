package protocol

import "cmp"

// ActivationKey holds the record that activates entry format 2 in a log that started with format 1.
// ValidateKey refuses it, so no write of format 1 has it.
const ActivationKey = "\x00format"

// NewActivation returns the unsigned write that activates entry format 2 in l, which ledgerID audits.
// Its Binding is that of every later write.
func (l *Log) NewActivation(ledgerID Hash) *Write {
	return l.buildActivation(deriveNonce(Statement("activation nonce", &ledgerID, &l.ID)) + format2NonceFlag)
}

// buildActivation signs the log ID through OperationID. It is a tombstone, so that no node needs a value.
func (l *Log) buildActivation(nonce uint64) *Write {
	digest := HashBytes(Statement("activation", &l.ID))
	return &Write{
		Key: ActivationKey, Version: 1, Tombstone: true, Binding: Binding{Nonce: nonce, OriginGeneration: l.Generation},
		OperationID: OperationID(digest[:]), Signer: l.Owner,
	}
}

// IsActivation reports whether record, which may be nil, activates entry format 2 in l. It does not verify the signature.
func (l *Log) IsActivation(record *Write) bool {
	if record == nil || record.Key != ActivationKey || l.StartsWithFormat2() || !record.Binding.HasFormat2() {
		return false
	}
	expected := l.buildActivation(record.Binding.Nonce)
	expected.Signature = record.Signature
	return *record == *expected
}

// Activate returns l as it is in a state whose verified record at ActivationKey is record, which may be nil.
// The result signs and checks writes with that state's Binding.
func (l *Log) Activate(record *Write) *Log {
	nonce := uint64(0)
	if l.IsActivation(record) {
		nonce = record.Binding.Nonce
	}
	if nonce == l.activationNonce {
		return l
	}
	activated := *l
	activated.activationNonce = nonce
	return &activated
}

// HasFormat2 reports whether new writes of l have entry format 2. For an upgraded log that needs Activate.
func (l *Log) HasFormat2() bool { return l.GetBinding().HasFormat2() }

// BeforeFormat2 returns l as the ledger judges it before rules version 4, when no log can have an activation.
// An entry of format 2 then convicts without a proof of the log's format.
func (l *Log) BeforeFormat2() *Log {
	earlier := *l
	earlier.precedesFormat2 = true
	return &earlier
}

// NeedsFormat2 reports whether e is invalid for a verifier that cannot decode entry format 2.
func (e *Evidence) NeedsFormat2() bool {
	if invalid := e.InvalidEntry; invalid != nil && cmp.Or(invalid.Activation, invalid.Policy, invalid.NextPolicy) != nil {
		return true
	}
	return e.containsWrite(func(write *Write) bool { return write.Predecessor != Hash{} || write.IsForced || write.Policy != "" })
}
