package protocol

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Size limits of keys and values.
const (
	MaxKeyBytes   = 1024
	MaxValueBytes = 16 << 20
)

// RegistrationPrefix starts the key whose value is a publisher's 32-byte public key.
const RegistrationPrefix = "_publishers/"

// OperationID is random for each write and is reused only for its retries.
type OperationID [16]byte

// MarshalText implements encoding.TextMarshaler.
func (o OperationID) MarshalText() ([]byte, error) { return Bytes(o[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *OperationID) UnmarshalText(text []byte) error { return decodeHex(o[:], text) }

// Write is a signed change to one key. A key's latest write is its record in the state trie.
type Write struct {
	Key string `json:"key"`
	// Version is the key's previous version plus 1, unless IsForced is set. A key never written has version 0.
	Version   uint64 `json:"version"`
	Tombstone bool   `json:"tombstone"`
	// Binding is zero in a log without a write nonce.
	Binding Binding `json:"binding,omitzero" sample:"-"`
	// Predecessor, unless it is zero, is the Hash of the only record that the write may replace. It needs entry format 2.
	Predecessor Hash `json:"predecessor,omitzero" sample:"-"`
	// ChainDepth counts the consecutive puts below the write that Predecessor pins, directly or through theirs. No rule verifies it.
	ChainDepth uint64 `json:"chain_depth,omitempty" sample:"-"`
	// ValueHash is the SHA-256 of the value, and zero for a tombstone.
	ValueHash Hash `json:"value_hash"`
	// RegistrationVersion is the version of the publisher's registration, and 0 if the owner signs.
	RegistrationVersion uint64      `json:"registration_version"`
	OperationID         OperationID `json:"operation_id"`
	Signer              PublicKey   `json:"signer"`
	Signature           Signature   `json:"signature"`
	// IsForced marks a tombstone of entry format 2 that names no predecessor and may skip versions.
	IsForced bool `json:"forced,omitempty" sample:"-"`
	// MaxChainStart, unless it is 0, limits the records that a forced deletion may replace. See CheckReplacedRecord.
	MaxChainStart uint64 `json:"max_chain_start,omitempty" sample:"-"`
	// ReplacedVersion is that of the record that a forced deletion has replaced. The server sets it, and it is not signed.
	ReplacedVersion uint64 `json:"replaced_version,omitempty" sample:"-"`
	// Policy is set only in a result of NewPolicyWrite.
	Policy EncodedPolicy `json:"policy,omitempty" sample:"-"`
}

func (w *Write) codeSigned(c *wire.Codec) {
	c.String(&w.Key, MaxKeyBytes)
	c.Uint(&w.Version)
	if w.codeFlags(c); !w.Tombstone {
		w.ValueHash.Code(c)
	}
	c.Uint(&w.RegistrationVersion)
	c.Fixed(w.OperationID[:])
	w.Signer.Code(c)
}

// codeFlags codes the flags and the fields that depend on them. Higher flags are reserved.
func (w *Write) codeFlags(c *wire.Codec) {
	const tombstoneFlag, bindingFlag, predecessorFlag, forcedFlag, policyFlag = 1, 2, 4, 8, 16
	flags := 0
	if w.Tombstone {
		flags |= tombstoneFlag
	}
	if w.Binding != (Binding{}) {
		flags |= bindingFlag
	}
	if w.Predecessor != (Hash{}) {
		flags |= predecessorFlag
	}
	if w.IsForced {
		flags |= forcedFlag
	}
	if w.Policy != "" {
		flags |= policyFlag
	}
	if flags = c.Count(flags, tombstoneFlag|bindingFlag|policyFlag); c.Decoding() {
		w.Policy, w.ChainDepth, w.MaxChainStart = "", 0, 0
		w.Tombstone, w.Binding, w.Predecessor, w.IsForced, w.ReplacedVersion = flags&tombstoneFlag != 0, Binding{}, Hash{}, flags&forcedFlag != 0, 0
	}
	if flags&bindingFlag != 0 {
		w.Binding.Code(c)
	}
	if flags&predecessorFlag != 0 {
		codePredecessor(c, &w.Predecessor, &w.ChainDepth, w.Binding)
	}
	if flags&forcedFlag != 0 {
		c.Uint(&w.MaxChainStart)
	}
	if flags&policyFlag != 0 {
		if c.String((*string)(&w.Policy), maxPolicyBytes); w.Policy == "" {
			c.Failf("write has an empty owner policy")
		}
	}
	if c.Decoding() && flags >= forcedFlag && (!w.Tombstone || !w.Binding.HasFormat2() || flags&predecessorFlag != 0) {
		c.Failf("write has flags %d and write nonce %d; expected a tombstone of entry format 2 without a predecessor", flags, w.Binding.Nonce)
	}
}

func codePredecessor(c *wire.Codec, predecessor *Hash, chainDepth *uint64, binding Binding) {
	if predecessor.Code(c); c.Decoding() && (*predecessor == Hash{} || !binding.HasFormat2()) {
		c.Failf("predecessor is %s with write nonce %d; expected a nonzero hash and entry format 2", *predecessor, binding.Nonce)
	}
	c.Uint(chainDepth)
}

// Code implements wire.Message.
func (w *Write) Code(c *wire.Codec) {
	w.codeSigned(c)
	if w.Signature.Code(c); w.IsForced {
		c.Uint(&w.ReplacedVersion)
	}
}

// Hash returns the record hash that the state trie stores, or zero if w is nil.
func (w *Write) Hash() Hash {
	if w == nil {
		return Hash{}
	}
	return wire.Transform(w, HashBytes)
}

// GetVersion returns the version of a record, or 0 if w is nil.
func (w *Write) GetVersion() uint64 {
	if w == nil {
		return 0
	}
	return w.Version
}

// ValidateKey accepts 1 to MaxKeyBytes bytes of UTF-8 without ASCII control characters.
func ValidateKey(key string) error {
	if key == "" || len(key) > MaxKeyBytes {
		return fmt.Errorf("key has %d bytes; expected 1 to %d", len(key), MaxKeyBytes)
	}
	if !utf8.ValidString(key) || strings.ContainsFunc(key, func(r rune) bool { return r < 0x20 || r == 0x7f }) {
		return fmt.Errorf("key %q is not UTF-8 text without control characters", key)
	}
	return nil
}

// GetRegistrationKey returns the key under which the publisher of key is
// registered, or false if only the owner may write key.
func GetRegistrationKey(key string) (string, bool) {
	name, _, found := strings.Cut(key, "/")
	if !found || name == "" || strings.HasPrefix(key, RegistrationPrefix) {
		return "", false
	}
	return RegistrationPrefix + name, true
}

// WriteStatement returns the bytes that the signer of write signs. They are the same
// in every log of the directory, so records stay valid in a successor log.
func (l *Log) WriteStatement(write *Write) []byte { return wire.Encode(l.layOutWriteStatement(write)) }

func (l *Log) layOutWriteStatement(write *Write) Layout {
	return func(c *wire.Codec) {
		codePurpose(c, "write")
		l.DirectoryID.Code(c)
		write.codeSigned(c)
	}
}

// SignWrite sets write.Binding, write.Signer and write.Signature.
func (l *Log) SignWrite(write *Write, key *PrivateKey) {
	write.Binding = l.GetBinding()
	l.SignBoundWrite(write, key)
}

// SignBoundWrite is SignWrite for a write that keeps its Binding.
func (l *Log) SignBoundWrite(write *Write, key *PrivateKey) {
	write.Signer = key.Public()
	write.Signature = key.Sign(l.WriteStatement(write))
}

// VerifyWriteSignature checks the signature of write.Signer.
func (l *Log) VerifyWriteSignature(write *Write) error {
	verify := func(statement []byte) bool { return l.Cache.Verify(write.Signer, statement, write.Signature) }
	if !wire.Transform(l.layOutWriteStatement(write), verify) {
		return fmt.Errorf("write of key %q version %d has an invalid signature", write.Key, write.Version)
	}
	return nil
}

// CheckWrite is the transition rule for a write, apart from its signature,
// which callers may verify in batches, and from CheckReplacedRecord. currentVersion and currentHash are those of the key's record, and
// registration is the record at GetRegistrationKey(write.Key), or nil. l is the result of AtState for that state.
// The error has CodeInvalid, CodeForbidden, or CodeConflict for a version out of order.
func (l *Log) CheckWrite(write *Write, currentVersion uint64, currentHash Hash, registration *Write) error {
	if err := l.CheckAuthorization(write, registration); err != nil {
		return err
	}
	return checkVersion(write, currentVersion, currentHash)
}

func checkVersion(write *Write, currentVersion uint64, currentHash Hash) error {
	if write.IsForced && (!write.canSkipFrom(currentVersion) || write.ReplacedVersion != currentVersion) {
		return Errorf(CodeConflict, "forced deletion of key %q from version %d to %d cannot replace version %d", write.Key, write.ReplacedVersion, write.Version, currentVersion)
	}
	if !write.IsForced && write.Version != currentVersion+1 {
		return Errorf(CodeConflict, "write of key %q has version %d; expected %d", write.Key, write.Version, currentVersion+1)
	}
	if !write.CanReplace(currentHash) {
		return Errorf(CodeConflict, "write of key %q names predecessor %s; version %d is record %s", write.Key, write.Predecessor, currentVersion, currentHash)
	}
	return nil
}

// SetPredecessor restricts w to replacing previous, which is signed.
func (w *Write) SetPredecessor(previous *Write) {
	if w.Predecessor, w.ChainDepth = previous.Hash(), 0; !previous.Tombstone {
		w.ChainDepth = previous.ChainDepth + 1
	}
}

// CanReplace reports whether w names no predecessor, or the record with recordHash.
func (w *Write) CanReplace(recordHash Hash) bool {
	return w.Predecessor == Hash{} || w.Predecessor == recordHash
}

// CheckAuthorization is the part of CheckWrite that does not depend on the key's record.
func (l *Log) CheckAuthorization(write, registration *Write) error {
	if err := l.checkKeyAndPublisher(write, registration); err != nil || write.Key == ActivationKey {
		return err
	}
	return l.CheckOwnerAuthority(write)
}

// checkKeyAndPublisher is the part of CheckAuthorization that does not depend on the owner policy.
func (l *Log) checkKeyAndPublisher(write, registration *Write) error {
	if l.IsActivation(write) {
		return nil
	}
	if write.Key == ActivationKey {
		return Errorf(CodeInvalid, "write of key %q is not the activation of log %s", write.Key, l.ID)
	}
	if err := l.CheckBinding(write); err != nil || write.Policy != "" {
		return err
	}
	if err := ValidateKey(write.Key); err != nil {
		return Errorf(CodeInvalid, "%v", err)
	}
	return checkPublisher(write, registration)
}

// CheckRecord is the part of CheckWrite that also holds for a record of an earlier log or owner policy: its key and its signer.
func (l *Log) CheckRecord(record, registration *Write) error {
	if err := ValidateKey(record.Key); err != nil && !IsReservedKey(record.Key) {
		return Errorf(CodeInvalid, "%v", err)
	}
	return l.checkSigner(record, registration)
}

// checkSigner leaves the record of an owner policy to LearnPolicy.
func (l *Log) checkSigner(record, registration *Write) error {
	if record.RegistrationVersion == 0 && !l.WasOwnerKey(record.Signer) && (record.Policy == "" || DecodePolicy(record) == nil) {
		return Errorf(CodeForbidden, "signer %s of key %q is neither a registered publisher nor a key of the directory owner", record.Signer, record.Key)
	}
	return checkPublisher(record, registration)
}

// checkPublisher accepts every write that names no registration, because that is the owner's.
func checkPublisher(write, registration *Write) error {
	if write.RegistrationVersion == 0 {
		return nil
	}
	registrationKey, delegable := GetRegistrationKey(write.Key)
	switch {
	case !delegable:
		return Errorf(CodeForbidden, "only the directory owner may write key %q", write.Key)
	case registration == nil || registration.Tombstone:
		return Errorf(CodeForbidden, "key %q has no publisher: %q is absent or revoked", write.Key, registrationKey)
	case registration.Version != write.RegistrationVersion || registration.ValueHash != HashBytes(write.Signer[:]):
		return Errorf(CodeForbidden, "signer %s with registration version %d is not the publisher in %q version %d",
			write.Signer, write.RegistrationVersion, registrationKey, registration.Version)
	}
	return nil
}

// Endorsement is the owner's signature on a publisher's registration. The other
// fields of that registration follow from any write made under it.
type Endorsement struct {
	OperationID OperationID
	Signature   Signature
	Binding     Binding `sample:"-"`
	Predecessor Hash    `sample:"-"`
	ChainDepth  uint64  `sample:"-"`
	// Signer is the online key of an owner policy, or zero for the first key.
	Signer PublicKey `sample:"-"`
}

// GetEndorsement returns the endorsement that the registration w gives, if the first key has signed it. See Log.NewEndorsement.
func (w *Write) GetEndorsement() Endorsement {
	return Endorsement{OperationID: w.OperationID, Signature: w.Signature, Binding: w.Binding, Predecessor: w.Predecessor, ChainDepth: w.ChainDepth}
}

// codeEndorsement codes an endorsement that may be nil.
func codeEndorsement(c *wire.Codec, endorsement **Endorsement) {
	const absent, unbound, bound, chained, onlineKeyOffset = 0, 1, 2, 3, 2
	kind := bound
	switch {
	case *endorsement == nil:
		kind = absent
	case (*endorsement).Binding == Binding{}:
		kind = unbound
	case (*endorsement).Predecessor != Hash{}:
		kind = chained
	}
	if kind >= bound && !(*endorsement).Signer.IsZero() {
		kind += onlineKeyOffset
	}
	if kind = c.Count(kind, chained+onlineKeyOffset); kind == absent {
		return
	} else if c.Decoding() {
		*endorsement = new(Endorsement)
	}
	if kind > chained {
		kind -= onlineKeyOffset
		if (*endorsement).Signer.Code(c); (*endorsement).Signer.IsZero() {
			c.Failf("endorsement has the zero key as its signer")
		}
	}
	if kind >= bound {
		(*endorsement).Binding.Code(c)
	}
	if kind == chained {
		codePredecessor(c, &(*endorsement).Predecessor, &(*endorsement).ChainDepth, (*endorsement).Binding)
	}
	c.Fixed((*endorsement).OperationID[:])
	(*endorsement).Signature.Code(c)
}

// VerifyRecord checks that record was signed by the owner, or by a publisher
// whom the owner registered. Whether that registration was current is left to the audit.
func (l *Log) VerifyRecord(record *Write, endorsement *Endorsement) error {
	registration := l.buildRegistration(record, endorsement)
	if registration != nil {
		if !l.WasOwnerKey(registration.Signer) {
			return fmt.Errorf("the registration for key %q is signed by %s, which is no key of the directory owner", record.Key, registration.Signer)
		}
		if err := l.VerifyWriteSignature(registration); err != nil {
			return err
		}
	}
	if err := l.checkSigner(record, registration); err != nil {
		return fmt.Errorf("record is unauthorized: %s", err.Error())
	}
	return l.VerifyWriteSignature(record)
}

// buildRegistration returns the write by which endorsement registers the signer of record, or nil.
func (l *Log) buildRegistration(record *Write, endorsement *Endorsement) *Write {
	registrationKey, delegable := GetRegistrationKey(record.Key)
	if !delegable || endorsement == nil {
		return nil
	}
	return &Write{
		Key: registrationKey, Version: record.RegistrationVersion, ValueHash: HashBytes(record.Signer[:]),
		OperationID: endorsement.OperationID, Signer: cmp.Or(endorsement.Signer, l.Owner), Signature: endorsement.Signature,
		Binding: endorsement.Binding, Predecessor: endorsement.Predecessor, ChainDepth: endorsement.ChainDepth,
	}
}
