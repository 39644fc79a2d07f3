package protocol

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Limits of a finality proof and of one ledger record.
const (
	MaxFinalityDescendants = 1024
	MaxLedgerRecordBytes   = 1 << 20
)

// ValidatorSignature is a signature by the validator at index Validator in the genesis file.
type ValidatorSignature struct {
	Validator uint64    `json:"validator"`
	Signature Signature `json:"signature"`
}

// Code implements wire.Message.
func (s *ValidatorSignature) Code(c *wire.Codec) {
	c.Uint(&s.Validator)
	s.Signature.Code(c)
}

// FinalityProof proves that Header is final.
//
// Signatures holds exactly a quorum of votes, in ascending validator order,
// for the last descendant with its parent as the source.
//
// A ledger in depth mode has a second form for its blocks before rules version 3:
// Signatures[i] is the leader's signature on Descendants[i], and
// Descendants is the shortest chain that has at least k blocks and whose
// leaders are more than one third of the validators.
type FinalityProof struct {
	Header Header `json:"header"`
	// Descendants is a chain of one or more headers, starting at a child of Header.
	Descendants []Header             `json:"descendants"`
	Signatures  []ValidatorSignature `json:"signatures"`
}

// Code implements wire.Message.
func (p *FinalityProof) Code(c *wire.Codec) {
	p.Header.Code(c)
	wire.List(c, &p.Descendants, MaxFinalityDescendants)
	wire.List(c, &p.Signatures, MaxFinalityDescendants)
}

// Verify checks that the proof shows Header to be final on the ledger of genesis. cache may be nil.
func (p *FinalityProof) Verify(genesis *Genesis, cache *SignatureCache) error {
	if len(p.Descendants) == 0 || len(p.Descendants) > MaxFinalityDescendants {
		return fmt.Errorf("finality proof has %d descendants; expected 1 to %d", len(p.Descendants), MaxFinalityDescendants)
	}
	hashes := make([]Hash, len(p.Descendants))
	parent, parentHash := &p.Header, p.Header.Hash()
	for index := range p.Descendants {
		child := &p.Descendants[index]
		if child.Parent != parentHash || child.Height != parent.Height+1 || child.Slot <= parent.Slot {
			return fmt.Errorf("descendant %d of the finality proof is not a child of block %s at height %d", index, parentHash, parent.Height)
		}
		parent, parentHash = child, child.Hash()
		hashes[index] = parentHash
	}
	if !p.HasVotes(genesis, cache) {
		return p.verifyDepth(genesis, cache, hashes)
	}
	return p.verifyVotes(genesis, cache)
}

// HasVotes reports whether a valid proof consists of votes, rather than of the leaders' signatures. cache may be nil.
func (p *FinalityProof) HasVotes(genesis *Genesis, cache *SignatureCache) bool {
	return genesis.Ledger.Finality == FinalityQuorum || (len(p.Descendants) > 0 && p.verifyVotes(genesis, cache) == nil)
}

func (p *FinalityProof) verifyVotes(genesis *Genesis, cache *SignatureCache) error {
	target := &p.Descendants[len(p.Descendants)-1]
	statement := VoteStatement(genesis.ID(), target.Height-1, target.Hash())
	if err := genesis.VerifyValidatorSignatures(cache, statement, p.Signatures, genesis.GetValidatorQuorum()); err != nil {
		return fmt.Errorf("votes of the finality proof: %w", err)
	}
	return nil
}

// VerifyValidatorSignatures requires exactly count signatures on statement, in ascending validator order. cache may be nil.
func (g *Genesis) VerifyValidatorSignatures(cache *SignatureCache, statement []byte, signatures []ValidatorSignature, count int) error {
	if len(signatures) != count {
		return fmt.Errorf("%d validators have signed; expected %d", len(signatures), count)
	}
	for index, signed := range signatures {
		if signed.Validator >= uint64(len(g.Validators)) || (index > 0 && signed.Validator <= signatures[index-1].Validator) {
			return fmt.Errorf("signature %d names validator %d; expected ascending indexes below %d", index, signed.Validator, len(g.Validators))
		}
		if !cache.Verify(g.Validators[signed.Validator].PublicKey, statement, signed.Signature) {
			return fmt.Errorf("validator %d has an invalid signature", signed.Validator)
		}
	}
	return nil
}

func (p *FinalityProof) verifyDepth(genesis *Genesis, cache *SignatureCache, hashes []Hash) error {
	getSlot := func(index int) uint64 { return p.Descendants[index].Slot }
	if genesis.CountConfirmations(len(hashes), getSlot) != len(hashes) || len(p.Signatures) != len(hashes) {
		return fmt.Errorf("finality proof has %d descendants and %d signatures; expected a quorum of valid votes, or the shortest signed chain of at least %d blocks by %d leaders",
			len(hashes), len(p.Signatures), genesis.Ledger.ConfirmationDepth, genesis.GetValidatorWitnessCount())
	}
	ledgerID := genesis.ID()
	for index, signed := range p.Signatures {
		leader := genesis.GetLeader(getSlot(index))
		if signed.Validator != uint64(leader) ||
			!cache.Verify(genesis.Validators[leader].PublicKey, BlockStatement(ledgerID, hashes[index]), signed.Signature) {
			return fmt.Errorf("descendant %d is not signed by validator %d, the leader of slot %d", index, leader, getSlot(index))
		}
	}
	return nil
}

// CountConfirmations returns how many of a block's descendantCount descendants
// make it final in depth mode, or 0 if they do not suffice. getSlot returns the
// slot of the descendant at an index.
func (g *Genesis) CountConfirmations(descendantCount int, getSlot func(index int) uint64) int {
	var isLeader [MaxValidators]bool
	leaderCount := 0
	for index := range min(descendantCount, MaxFinalityDescendants) {
		if leader := g.GetLeader(getSlot(index)); !isLeader[leader] {
			isLeader[leader] = true
			leaderCount++
		}
		if uint64(index+1) >= g.Ledger.ConfirmationDepth && leaderCount >= g.GetValidatorWitnessCount() {
			return index + 1
		}
	}
	return 0
}

// RecordProof proves offline that Record is the final ledger record at Index
// and that Block emitted it. Block is the same in every validator's proof;
// Range and Finality depend on when the proof was made.
type RecordProof struct {
	Record Bytes  `json:"record"`
	Index  uint64 `json:"index"`
	Block  Header `json:"block"`
	// Range has the cuts Index, Index+1, Block.Records.Size and Finality.Header.Records.Size.
	Range    RangeProof    `json:"range"`
	Finality FinalityProof `json:"finality"`
}

// Code implements wire.Message.
func (p *RecordProof) Code(c *wire.Codec) {
	wire.Bytes(c, &p.Record, MaxLedgerRecordBytes)
	c.Uint(&p.Index)
	p.Block.Code(c)
	p.Range.Code(c)
	p.Finality.Code(c)
}

// Verify checks every field of the proof against genesis. cache may be nil.
func (p *RecordProof) Verify(genesis *Genesis, cache *SignatureCache) error {
	records := p.Finality.Header.Records
	if expected := NormalizeCuts(records.Size, p.Index, p.Index+1, p.Block.Records.Size); !slices.Equal(p.Range.Cuts, expected) {
		return fmt.Errorf("record proof has cuts %v; expected %v", p.Range.Cuts, expected)
	}
	proven, err := p.Range.Verify(records)
	if err != nil {
		return fmt.Errorf("record proof: %w", err)
	}
	if err := proven.CheckLeaf(p.Index, p.Block.HashRecord(p.Record)); err != nil {
		return fmt.Errorf("record proof: %w", err)
	}
	if head, found := proven.PrefixHead(p.Block.Records.Size); !found || head != p.Block.Records {
		return fmt.Errorf("the record list of the block at height %d is not a prefix of the final list", p.Block.Height)
	}
	return p.Finality.Verify(genesis, cache)
}

// CountToleratedFaults returns how many faulty validators could not have forged this valid proof.
//
// Without votes, faulty leaders can extend a branch that correct ones have built and abandoned. The record is
// final only if a correct leader has signed a block at depth k or more above it, so only those leaders count.
func (p *RecordProof) CountToleratedFaults(genesis *Genesis) int {
	maxFaultCount := len(genesis.Validators) - genesis.GetValidatorQuorum()
	if p.Finality.HasVotes(genesis, nil) {
		return maxFaultCount
	}
	leaders := map[int]bool{}
	for _, descendant := range p.Finality.Descendants {
		if descendant.Height >= p.Block.Height+genesis.Ledger.ConfirmationDepth {
			leaders[genesis.GetLeader(descendant.Slot)] = true
		}
	}
	return min(max(0, len(leaders)-1), maxFaultCount)
}
