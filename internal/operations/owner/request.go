// Package owner collects the approvals of a directory's root keys in files, which travel to the machines that have those keys.
package owner

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
)

const maxRequestBytes = 1 << 20

// Request is the file that root keys sign. Exactly one of Policy, Configuration and RetiredLog is set.
type Request struct {
	FormatVersion uint64        `json:"format_version"`
	Ledger        protocol.Hash `json:"ledger"`
	// CurrentPolicy is the one in force. Only its sequence is signed, and not even that for a Policy.
	CurrentPolicy protocol.OwnerPolicy       `json:"current_policy"`
	Policy        *protocol.OwnerPolicy      `json:"policy,omitempty"`
	Configuration *protocol.LogConfiguration `json:"configuration,omitempty"`
	RetiredLog    *protocol.LogDescriptor    `json:"retired_log,omitempty"`
	// ReplacedProposal is the ID of the pending proposal that Configuration replaces, or zero.
	ReplacedProposal protocol.Hash       `json:"replaced_proposal,omitzero"`
	Approvals        []protocol.Approval `json:"approvals"`
}

// ReadRequest reads the file at path, and checks its approvals.
func ReadRequest(path string) (*Request, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	request := new(Request)
	content, err := io.ReadAll(io.LimitReader(file, maxRequestBytes))
	if err == nil {
		err = protocol.DecodeVersionedJSON(content, request)
	}
	if err == nil {
		err = request.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return request, nil
}

func (r *Request) validate() (err error) {
	switch {
	case r.Policy != nil && r.Configuration == nil && r.RetiredLog == nil:
		err = r.Policy.Validate()
	case r.Policy == nil && r.Configuration != nil && r.RetiredLog == nil:
		err = r.Configuration.Validate()
	case r.Policy == nil && r.Configuration == nil && r.RetiredLog != nil:
		err = r.RetiredLog.Validate()
	default:
		err = errors.New("expected exactly one of policy, configuration and retired_log")
	}
	for index := 0; err == nil && index < len(r.Approvals); index++ {
		if approval := r.Approvals[index]; !approval.Signer.Verify(r.getStatement(), approval.Signature) {
			err = fmt.Errorf("the approval by %s is invalid, so the request has changed since; propose it again", approval.Signer)
		}
	}
	return err
}

func (r *Request) getStatement() []byte {
	transaction := protocol.Transaction{Ledger: r.Ledger, Configure: r.Configuration}
	switch {
	case r.Policy != nil:
		return r.Policy.Statement()
	case r.Configuration != nil:
		transaction.Log = r.Configuration.Descriptor.ComputeID()
	default:
		transaction.Log, transaction.Retire = r.RetiredLog.ComputeID(), new(protocol.Retirement)
	}
	return transaction.ApprovalStatement(r.CurrentPolicy.Sequence, r.ReplacedProposal)
}

// GetFingerprint returns a hash of what the roots sign, which they can compare over another channel.
func (r *Request) GetFingerprint() string { return protocol.HashBytes(r.getStatement()).String()[:32] }

// listPolicies returns those whose threshold the request needs.
func (r *Request) listPolicies() []*protocol.OwnerPolicy {
	if r.Policy == nil {
		return []*protocol.OwnerPolicy{&r.CurrentPolicy}
	}
	return []*protocol.OwnerPolicy{&r.CurrentPolicy, r.Policy}
}

// addApproval reports whether the signer of approval is a root whose approval counts.
func (r *Request) addApproval(approval protocol.Approval) bool {
	isRoot := slices.ContainsFunc(r.listPolicies(), func(policy *protocol.OwnerPolicy) bool { return slices.Contains(policy.Roots, approval.Signer) })
	if isRoot && !slices.ContainsFunc(r.Approvals, func(other protocol.Approval) bool { return other.Signer == approval.Signer }) {
		r.Approvals = append(r.Approvals, approval)
	}
	return isRoot
}

// Sign adds the approval of key.
func (r *Request) Sign(key *protocol.PrivateKey) error {
	signature, err := key.TrySign(r.getStatement())
	if err == nil && !r.addApproval(protocol.Approval{Signer: key.Public(), Signature: signature}) {
		err = fmt.Errorf("key %s is not a root key of this request", key.Public())
	}
	return err
}

// Merge adds the approvals of other, and reports whether that is a copy of r.
func (r *Request) Merge(other *Request) bool {
	if !bytes.Equal(r.getStatement(), other.getStatement()) {
		return false
	}
	for _, approval := range other.Approvals {
		r.addApproval(approval)
	}
	return true
}

// CheckApprovals returns an error that counts the missing approvals, if there are any.
func (r *Request) CheckApprovals() (err error) {
	for _, policy := range r.listPolicies() {
		err = errors.Join(err, policy.CheckApprovals(r.getStatement(), r.Approvals, nil))
	}
	return err
}

// Write stores r at path. Unless replaces is set, an existing file gives fs.ErrExist.
func (r *Request) Write(path string, replaces bool) error {
	r.FormatVersion = protocol.FormatVersion
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	} else if replaces {
		return durable.WriteOutput(path, append(content, '\n'), 0o644)
	}
	return durable.CreateFile(path, append(content, '\n'), 0o644)
}
