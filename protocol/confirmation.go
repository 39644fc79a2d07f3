package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxConfirmationHashes allows one compact range of the greatest length for each cosignature.
const maxConfirmationHashes = MaxGroupSize * 2 * MaxTreeHeight

// Cosignature is an aggregator's statement that it has replayed every entry
// under Head and has synced Head as one of its views.
type Cosignature struct {
	ConfigurationSequence uint64
	// Member is the aggregator's index in group 0 of that configuration.
	Member    uint64
	Head      TreeHead
	Signature Signature
	// MinReadSize, unless it is 0, is a size at which the member's log had an overdue forced deletion. A read of a smaller view must be repeated.
	MinReadSize uint64 `sample:"-"`
}

// codeMember codes a member's index, and minReadSize if it is not 0. Only a log of entry format 2 has one, so earlier clients never get it.
func codeMember(c *wire.Codec, member, minReadSize *uint64) {
	const minReadSizeFlag = 16
	flagged := *member
	if *minReadSize > 0 {
		flagged |= minReadSizeFlag
	}
	c.Uint(&flagged)
	hasMinReadSize := flagged/minReadSizeFlag == 1
	if c.Decoding() {
		if *member, *minReadSize = flagged, 0; hasMinReadSize {
			*member -= minReadSizeFlag
		}
	}
	if hasMinReadSize {
		if c.Uint(minReadSize); *minReadSize == 0 {
			c.Failf("cosignature has the flag of a minimum read size, but that size is 0")
		}
	}
}

// Code implements wire.Message.
func (s *Cosignature) Code(c *wire.Codec) {
	c.Uint(&s.ConfigurationSequence)
	codeMember(c, &s.Member, &s.MinReadSize)
	s.Head.Code(c)
	s.Signature.Code(c)
}

// CompactCosignature is a Cosignature without the fields that its Confirmation implies.
type CompactCosignature struct {
	Member      uint64
	Size        uint64
	Signature   Signature
	MinReadSize uint64 `sample:"-"`
}

// Code implements wire.Message.
func (s *CompactCosignature) Code(c *wire.Codec) {
	codeMember(c, &s.Member, &s.MinReadSize)
	c.Uint(&s.Size)
	s.Signature.Code(c)
}

// Expand returns the cosignature on head, which has the size of s.
func (s *CompactCosignature) Expand(configurationSequence uint64, head TreeHead) Cosignature {
	return Cosignature{configurationSequence, s.Member, head, s.Signature, s.MinReadSize}
}

// Confirmation holds cosignatures on heads that extend one view. With those of a quorum, it confirms that view.
type Confirmation struct {
	ConfigurationSequence uint64
	// Cosignatures is ascending by size.
	Cosignatures []CompactCosignature
	// Hashes are the compact ranges from the view's size to the first cosigned size, and from each to the next.
	Hashes []Hash
}

// Code implements wire.Message.
func (f *Confirmation) Code(c *wire.Codec) {
	c.Uint(&f.ConfigurationSequence)
	wire.List(c, &f.Cosignatures, MaxGroupSize)
	codeHashes(c, &f.Hashes, maxConfirmationHashes)
}

// GetMinReadSize returns the least size of a view whose reads f confirms. It is the largest claim, because only one cosigner may have held a deletion.
func (f *Confirmation) GetMinReadSize() (size uint64) {
	for index := range f.Cosignatures {
		size = max(size, f.Cosignatures[index].MinReadSize)
	}
	return size
}

// NewConfirmation links the view of viewSize to cosignatures, which must be of
// one configuration and on heads of the tree of readNode that are no smaller.
func NewConfirmation(viewSize uint64, cosignatures []Cosignature, readNode NodeReader) (*Confirmation, error) {
	confirmation := new(Confirmation)
	var cuts []uint64
	for _, cosignature := range slices.SortedStableFunc(slices.Values(cosignatures), func(a, b Cosignature) int { return cmp.Compare(a.Head.Size, b.Head.Size) }) {
		confirmation.ConfigurationSequence = cosignature.ConfigurationSequence
		confirmation.Cosignatures = append(confirmation.Cosignatures, CompactCosignature{cosignature.Member, cosignature.Head.Size, cosignature.Signature, cosignature.MinReadSize})
		cuts = append(cuts, cosignature.Head.Size)
	}
	proof, err := proveRangesFrom(nil, viewSize, cuts, readNode)
	if err != nil {
		return nil, err
	}
	confirmation.Hashes = proof.Hashes
	return confirmation, nil
}

// MemberSet has bit i set for member i of an aggregator group.
type MemberSet uint16

// Count returns the number of members in the set.
func (s MemberSet) Count() int { return bits.OnesCount16(uint16(s)) }

// Cosigners is group 0 of one configuration of a log. It signs and verifies the messages of its members.
type Cosigners struct {
	Ledger                Hash
	Log                   *Log
	ConfigurationSequence uint64
	Group                 AggregatorGroup
}

// NewCosigners returns the cosigners of configuration, which must be one of log.
func NewCosigners(ledger Hash, log *Log, configuration *LogConfiguration) *Cosigners {
	return &Cosigners{Ledger: ledger, Log: log, ConfigurationSequence: configuration.Sequence, Group: configuration.AggregatorGroups[0]}
}

// getConfigurationStatement returns a statement that is valid under one configuration of l on one ledger.
func (l *Log) getConfigurationStatement(purpose string, ledger Hash, sequence uint64, parts ...wire.Message) []byte {
	return wire.Encode(&configurationStatement{purpose, ledger, l, sequence, parts})
}

// configurationStatement is a Statement that starts with a ledger, a log and a configuration sequence.
type configurationStatement struct {
	purpose  string
	ledger   Hash
	log      *Log
	sequence uint64
	parts    []wire.Message
}

// Code implements wire.Message.
func (s *configurationStatement) Code(c *wire.Codec) {
	codePurpose(c, s.purpose)
	s.ledger.Code(c)
	s.log.ID.Code(c)
	c.Uint(&s.sequence)
	for _, part := range s.parts {
		part.Code(c)
	}
}

func (g *Cosigners) getStatement(purpose string, parts ...wire.Message) []byte {
	return g.Log.getConfigurationStatement(purpose, g.Ledger, g.ConfigurationSequence, parts...)
}

func (g *Cosigners) verifyStatement(sequence, member uint64, signature Signature, purpose string, parts ...wire.Message) error {
	return g.verifyEncodedStatement(sequence, member, signature, purpose, g.getStatement(purpose, parts...))
}

func (g *Cosigners) verifyEncodedStatement(sequence, member uint64, signature Signature, purpose string, statement []byte) error {
	switch {
	case sequence != g.ConfigurationSequence:
		return fmt.Errorf("%s has configuration sequence %d; expected %d", purpose, sequence, g.ConfigurationSequence)
	case member >= uint64(len(g.Group)):
		return fmt.Errorf("%s names member %d of a group of %d", purpose, member, len(g.Group))
	case !g.Log.Cache.Verify(g.Group[member].PublicKey, statement, signature):
		return fmt.Errorf("%s of member %d has an invalid signature", purpose, member)
	}
	return nil
}

// Cosign signs head with the key of member.
func (g *Cosigners) Cosign(head TreeHead, member int, key *PrivateKey) Cosignature {
	return g.CosignWithMinReadSize(head, 0, member, key)
}

// CosignWithMinReadSize is Cosign for a member whose log has applied an overdue forced deletion.
func (g *Cosigners) CosignWithMinReadSize(head TreeHead, minReadSize uint64, member int, key *PrivateKey) Cosignature {
	return Cosignature{g.ConfigurationSequence, uint64(member), head, key.Sign(g.getCosignedStatement(head, minReadSize)), minReadSize}
}

func (g *Cosigners) getCosignedStatement(head TreeHead, minReadSize uint64) []byte {
	if minReadSize == 0 {
		return g.getStatement("cosignature", &head)
	}
	return g.getStatement("cosignature", &head, Uint(minReadSize))
}

// VerifyCosignature checks that cosignature is of this configuration and signed by the member that it names.
func (g *Cosigners) VerifyCosignature(cosignature *Cosignature) error {
	statement := g.getCosignedStatement(cosignature.Head, cosignature.MinReadSize)
	return g.verifyEncodedStatement(cosignature.ConfigurationSequence, cosignature.Member, cosignature.Signature, "cosignature", statement)
}

// VerifyConfirmation returns the members that confirmation shows to have cosigned an extension of view.
// The sets of several confirmations of one view may be joined. IsQuorum says whether a set confirms the view.
func (g *Cosigners) VerifyConfirmation(view Frontier, confirmation *Confirmation) (members MemberSet, err error) {
	frontier := Frontier{Size: view.Size, Hashes: append(make([]Hash, 0, MaxTreeHeight+1), view.Hashes...)}
	hashes := confirmation.Hashes
	var statement []byte // of the frontier's head, which most cosignatures share
	var minReadSize uint64
	for _, compact := range confirmation.Cosignatures {
		if compact.Size < max(frontier.Size, 1) || compact.Size > MaxTreeSize {
			return 0, fmt.Errorf("cosigned size %d is outside %d to %d", compact.Size, max(frontier.Size, 1), uint64(MaxTreeSize))
		}
		for node := range RangeNodes(frontier.Size, compact.Size) {
			if len(hashes) == 0 {
				return 0, errors.New("confirmation has too few hashes")
			}
			frontier, hashes, statement = frontier.withNode(node.Level, hashes[0]), hashes[1:], nil
		}
		if statement == nil || minReadSize != compact.MinReadSize {
			statement, minReadSize = g.getCosignedStatement(frontier.Head(), compact.MinReadSize), compact.MinReadSize
		}
		if err := g.verifyEncodedStatement(confirmation.ConfigurationSequence, compact.Member, compact.Signature, "cosignature", statement); err != nil {
			return 0, err
		}
		members |= 1 << compact.Member
	}
	if len(hashes) > 0 {
		return 0, fmt.Errorf("confirmation has %d surplus hashes", len(hashes))
	}
	return members, nil
}

// IsQuorum reports whether members has 2f+1 members.
func (g *Cosigners) IsQuorum(members MemberSet) bool { return members.Count() >= g.Group.Quorum() }

// DetachedConfirmation is a Confirmation with the frontier of its view, for a client that holds only the checkpoint.
type DetachedConfirmation struct {
	View         Frontier
	Confirmation Confirmation
}

// Code implements wire.Message.
func (d *DetachedConfirmation) Code(c *wire.Codec) {
	d.View.Code(c)
	d.Confirmation.Code(c)
}

// NewDetachedConfirmation is NewConfirmation with the view's frontier.
func NewDetachedConfirmation(viewSize uint64, cosignatures []Cosignature, readNode NodeReader) (*DetachedConfirmation, error) {
	prefix, err := ProveRanges([]uint64{viewSize}, readNode)
	if err != nil {
		return nil, err
	}
	confirmation, err := NewConfirmation(viewSize, cosignatures, readNode)
	if err != nil {
		return nil, err
	}
	return &DetachedConfirmation{Frontier{Size: viewSize, Hashes: prefix.Hashes}, *confirmation}, nil
}

// VerifyDetachedConfirmation is VerifyConfirmation for the head of a view.
func (g *Cosigners) VerifyDetachedConfirmation(view TreeHead, detached *DetachedConfirmation) (MemberSet, error) {
	if detached.View.Head() != view {
		return 0, fmt.Errorf("confirmation is not of the view with size %d and root %s", view.Size, view.Root)
	}
	return g.VerifyConfirmation(detached.View, &detached.Confirmation)
}
