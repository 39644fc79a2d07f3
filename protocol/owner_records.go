package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// IsReservedKey reports whether key is one of those that hold a log's format and owner policies. ValidateKey refuses them.
func IsReservedKey(key string) bool { return strings.HasPrefix(key, "\x00") }

// FormatPolicyKey returns the key of the owner policy with sequence. Each policy has its own, so every state has them all.
func FormatPolicyKey(sequence uint64) string { return "\x00owner-" + strconv.FormatUint(sequence, 10) }

// EncodedPolicy is the encoding of a SignedPolicy. It is a string, so that writes stay comparable. Its text form is hexadecimal.
type EncodedPolicy string

// MarshalText implements encoding.TextMarshaler.
func (p EncodedPolicy) MarshalText() ([]byte, error) { return Bytes(p).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *EncodedPolicy) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	*p = EncodedPolicy(decoded)
	return err
}

// NewPolicyWrite returns the unsigned write that stores policy. Any key may sign it, because the approvals authorize it.
func NewPolicyWrite(policy *SignedPolicy) *Write {
	return &Write{Key: FormatPolicyKey(policy.Sequence), Version: 1, Tombstone: true, Policy: EncodedPolicy(wire.Encode(policy))}
}

// DecodePolicy returns the policy that record stores, or nil if record is nil or is no result of NewPolicyWrite.
func DecodePolicy(record *Write) *SignedPolicy {
	policy := new(SignedPolicy)
	if record == nil || wire.Decode([]byte(record.Policy), policy) != nil || record.Key != FormatPolicyKey(policy.Sequence) ||
		record.Version != 1 || record.RegistrationVersion != 0 {
		return nil
	}
	return policy
}

// AtState returns l with the entry format and the owner policies of a valid state. findRecord returns nil for a key that was never written.
func (l *Log) AtState(findRecord func(key string) *Write) *Log {
	current := *l.Activate(findRecord(ActivationKey))
	current.policies = nil
	for {
		policy := DecodePolicy(findRecord(FormatPolicyKey(uint64(len(current.policies)) + 1)))
		if policy == nil {
			return &current
		}
		current.policies = append(current.policies, &policy.OwnerPolicy)
	}
}

// GetPolicy returns the latest owner policy in the state of AtState.
func (l *Log) GetPolicy() *OwnerPolicy {
	if len(l.policies) == 0 {
		return l.GetInitialPolicy()
	}
	return l.policies[len(l.policies)-1]
}

// GetOwnerKey returns the OnlineKey of GetPolicy.
func (l *Log) GetOwnerKey() PublicKey {
	if len(l.policies) == 0 {
		return l.Owner
	}
	return l.GetPolicy().OnlineKey
}

// CheckOwnerAuthority is the part of CheckAuthorization that depends on the owner policy.
func (l *Log) CheckOwnerAuthority(write *Write) error {
	switch {
	case write.Policy == "" && write.RegistrationVersion == 0 && write.Signer != l.GetOwnerKey():
		return Errorf(CodeForbidden, "signer %s of key %q is neither a registered publisher nor the directory owner's key %s", write.Signer, write.Key, l.GetOwnerKey())
	case write.Policy == "":
		return nil
	}
	policy := DecodePolicy(write)
	if policy == nil {
		return Errorf(CodeInvalid, "write of key %q does not store an owner policy", write.Key)
	} else if err := l.VerifyPolicy(l.GetPolicy(), policy); err != nil {
		return Errorf(CodeForbidden, "%v", err)
	}
	return nil
}

// WasOwnerKey reports whether key is the first key, or the online key of a policy that l has by AtState or LearnPolicy.
func (l *Log) WasOwnerKey(key PublicKey) bool {
	if key == l.Owner || slices.ContainsFunc(l.policies, func(policy *OwnerPolicy) bool { return policy.OnlineKey == key }) {
		return true
	}
	_, isLearned := l.learnedOwnerKeys.Load(key)
	return isLearned
}

// LearnPolicy verifies that record, from any source, stores the policy after previous, and returns it.
// VerifyRecord then accepts its online key. previous is the result of GetInitialPolicy or of this method.
func (l *Log) LearnPolicy(previous *OwnerPolicy, record *Write) (*OwnerPolicy, error) {
	policy := DecodePolicy(record)
	if policy == nil {
		return nil, fmt.Errorf("the record of owner policy %d is malformed", previous.Sequence+1)
	} else if err := l.VerifyPolicy(previous, policy); err != nil {
		return nil, err
	}
	l.learnedOwnerKeys.Store(policy.OnlineKey, true)
	return &policy.OwnerPolicy, nil
}

// NeedsPolicies reports whether VerifyRecord refuses its arguments because they name an owner's key that LearnPolicy has not seen.
func (l *Log) NeedsPolicies(record *Write, endorsement *Endorsement) bool {
	if record != nil && record.RegistrationVersion == 0 {
		return record.Binding.HasFormat2() && record.Policy == "" && !l.WasOwnerKey(record.Signer)
	}
	return endorsement != nil && !endorsement.Signer.IsZero() && !l.WasOwnerKey(endorsement.Signer)
}

// NewEndorsement returns the endorsement that registration gives, with its Signer unless that is the first key.
func (l *Log) NewEndorsement(registration *Write) Endorsement {
	endorsement := registration.GetEndorsement()
	if registration.Signer != l.Owner {
		endorsement.Signer = registration.Signer
	}
	return endorsement
}

// findAuthorityViolation is FindViolation for evidence with NextPolicy.
func (e *InvalidEntry) findAuthorityViolation(log *Log, write *Write, stateRoot Hash) (string, error) {
	judged := *log
	if judged.policies = nil; e.Policy != nil {
		policy := DecodePolicy(e.Policy.Record)
		if policy == nil || e.Policy.Verify(stateRoot, FormatPolicyKey(policy.Sequence)) != nil {
			return "", errors.New("the state proof of the owner policy is invalid")
		}
		judged.policies = []*OwnerPolicy{&policy.OwnerPolicy}
	}
	if e.NextPolicy.Record != nil || e.NextPolicy.Verify(stateRoot, FormatPolicyKey(judged.GetPolicy().Sequence+1)) != nil {
		return "", errors.New("no state proof shows that the owner policy is the latest")
	}
	if violation := judged.CheckOwnerAuthority(write); violation != nil {
		return violation.Error(), nil //nolint:nilerr // the refusal is the violation
	}
	return "", fmt.Errorf("the owner policy allows entry %d", e.Index)
}
