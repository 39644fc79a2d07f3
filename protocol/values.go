package protocol

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A cosignature does not cover values, so that no read waits for them. A writer asks for them on these routes.
const (
	// RouteRelayValues is a route of servers, edges and aggregators.
	RouteRelayValues = "/v1/relay/values" // TreeHead, ValueConfirmation
	// RouteValues is a route of aggregators, for the relays.
	RouteValues = "/v1/values" // ValueQuery, ValueAnswer
)

// MaxValueQueryViews bounds a ValueQuery.
const MaxValueQueryViews = 64

// ValueQuery asks a member of group 0 under which of Views it has all values.
type ValueQuery struct {
	Views []TreeHead
}

// Code implements wire.Message.
func (q *ValueQuery) Code(c *wire.Codec) { wire.List(c, &q.Views, MaxValueQueryViews) }

// ValueAnswer is a member's statement that it has cosigned each of Views, and has synced the values of their unsaved writes.
type ValueAnswer struct {
	ConfigurationSequence uint64
	// Views is not empty.
	Views     []TreeHead
	Signature Signature
}

// Code implements wire.Message.
func (a *ValueAnswer) Code(c *wire.Codec) {
	c.Uint(&a.ConfigurationSequence)
	wire.List(c, &a.Views, MaxValueQueryViews)
	a.Signature.Code(c)
}

// ValueSignature is the part of a ValueAnswer that concerns one view.
type ValueSignature struct {
	Member    uint64
	Path      BatchPath
	Signature Signature
}

// Code implements wire.Message.
func (s *ValueSignature) Code(c *wire.Codec) {
	c.Uint(&s.Member)
	s.Path.Code(c)
	s.Signature.Code(c)
}

// ValueConfirmation shows that a quorum of group 0 has the values under one view.
type ValueConfirmation struct {
	ConfigurationSequence uint64
	Signatures            []ValueSignature
}

// Code implements wire.Message.
func (f *ValueConfirmation) Code(c *wire.Codec) {
	c.Uint(&f.ConfigurationSequence)
	wire.List(c, &f.Signatures, MaxGroupSize)
}

func hashValueLeaf(view TreeHead) Hash { return hashPrefixed(prefixBatchLeaf, wire.Encode(&view)) }

func newValueTree(views []TreeHead) BatchTree {
	leaves := make([]Hash, len(views))
	for index, view := range views {
		leaves[index] = hashValueLeaf(view)
	}
	return NewBatchTree(leaves)
}

// SignValues returns the answer of the member with key. views must not be empty.
func (g *Cosigners) SignValues(views []TreeHead, key *PrivateKey) ValueAnswer {
	return ValueAnswer{g.ConfigurationSequence, views, key.Sign(g.getStatement("values", new(newValueTree(views).Root())))}
}

// VerifyValueAnswer checks the answer of member, and returns its signature for each of its views.
func (g *Cosigners) VerifyValueAnswer(member int, answer *ValueAnswer) (map[TreeHead]ValueSignature, error) {
	if len(answer.Views) == 0 {
		return nil, fmt.Errorf("value answer of member %d has no view", member)
	}
	tree, signatures := newValueTree(answer.Views), map[TreeHead]ValueSignature{}
	if err := g.verifyStatement(answer.ConfigurationSequence, uint64(member), answer.Signature, "values", new(tree.Root())); err != nil {
		return nil, err
	}
	for index, view := range answer.Views {
		signature := ValueSignature{Member: uint64(member), Signature: answer.Signature}
		tree.ExtendPath(&signature.Path, index)
		signatures[view] = signature
	}
	return signatures, nil
}

// VerifyValueConfirmation checks that a quorum of distinct members has signed for the values under view.
func (g *Cosigners) VerifyValueConfirmation(view TreeHead, confirmation *ValueConfirmation) error {
	var members MemberSet
	for _, signed := range confirmation.Signatures {
		root := signed.Path.ComputeRoot(hashValueLeaf(view))
		if err := g.verifyStatement(confirmation.ConfigurationSequence, signed.Member, signed.Signature, "values", &root); err != nil {
			return err
		}
		members |= 1 << signed.Member
	}
	if !g.IsQuorum(members) {
		return fmt.Errorf("value confirmation is from %d members; expected at least %d", members.Count(), g.Group.Quorum())
	}
	return nil
}
