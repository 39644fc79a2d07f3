package protocol_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"pgregory.net/rapid"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// buildTrees returns the same log twice: in this package's terms, and its root at each size according to x/mod's tlog.
func buildTrees(t *testing.T, size int64) (*protocoltest.Log, []protocol.Hash) {
	t.Helper()
	log, roots := protocoltest.NewLog(), []protocol.Hash{{}}
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, err error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	for index := range size {
		leaf := fmt.Append(nil, "leaf ", index)
		log.AppendBytes(leaf)
		hashes, err := tlog.StoredHashes(index, leaf, reader)
		if err != nil {
			t.Fatal(err)
		}
		stored = append(stored, hashes...)
		root, err := tlog.TreeHash(index+1, reader)
		if err != nil {
			t.Fatal(err)
		}
		roots = append(roots, protocol.Hash(root))
	}
	return log, roots
}

func TestRangeProofAgreesWithTlog(t *testing.T) {
	log, roots := buildTrees(t, 130)
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Uint64Range(1, log.Size()).Draw(t, "size")
		index := rapid.Uint64Range(0, size-1).Draw(t, "index")
		positions := rapid.SliceOfN(rapid.Uint64Range(1, size), 1, 6).Draw(t, "positions")
		head, proof := protocol.TreeHead{Size: size, Root: roots[size]}, log.Prove(size, append(positions, index, index+1)...)
		proven, err := proof.Verify(head)
		if err != nil {
			t.Fatal(err)
		}
		for _, position := range positions {
			if prefix, _ := proven.PrefixHead(position); prefix.Root != roots[position] {
				t.Fatalf("prefix of size %d has root %s; expected %s", position, prefix.Root, roots[position])
			}
		}
		narrowed, err := proven.Narrow(index, index+1)
		if err != nil {
			t.Fatal(err)
		}
		if err := narrowed.VerifyInclusion(head, index, protocol.HashLeaf(log.Entries[index])); err != nil {
			t.Fatal(err)
		}
		if narrowed.VerifyInclusion(head, index+1, protocol.HashLeaf(log.Entries[index])) == nil {
			t.Fatal("the leaf was accepted at another index")
		}
	})
}

// immudb's "linear-fake" incident altered only the middle of a proof.
func TestImmudbRangeProofRejectsAnyAlteredElement(t *testing.T) {
	log, roots := buildTrees(t, 40)
	for size := uint64(1); size <= log.Size(); size++ {
		for cut := uint64(1); cut <= size; cut++ {
			head, proof := protocol.TreeHead{Size: size, Root: roots[size]}, log.Prove(size, cut)
			altered := []protocol.RangeProof{
				{Cuts: proof.Cuts, Hashes: proof.Hashes[1:]},
				{Cuts: proof.Cuts, Hashes: append(log.Prove(size, cut).Hashes, protocol.Hash{})},
				{Cuts: append([]uint64{cut}, proof.Cuts...), Hashes: proof.Hashes},
			}
			for index := range proof.Hashes {
				damaged := log.Prove(size, cut)
				damaged.Hashes[index][0] ^= 1
				altered = append(altered, damaged)
			}
			for index, damaged := range altered {
				if _, err := damaged.Verify(head); err == nil {
					t.Fatalf("size %d, cut %d: alteration %d was accepted", size, cut, index)
				}
			}
		}
	}
}

func TestBatchPathReachesRootThroughTwoTrees(t *testing.T) {
	var leaves []protocol.Hash
	for count := range 20 {
		leaves = append(leaves, protocol.Hash{byte(count)})
		inner := protocol.NewBatchTree(leaves)
		outer := protocol.NewBatchTree([]protocol.Hash{{0xa}, inner.Root(), {0xb}})
		for index, leaf := range leaves {
			var path protocol.BatchPath
			inner.ExtendPath(&path, index)
			outer.ExtendPath(&path, 1)
			if path.ComputeRoot(leaf) != outer.Root() || path.ComputeRoot(protocol.Hash{0xff}) == outer.Root() {
				t.Fatalf("path of leaf %d of %d does not prove exactly that leaf", index, len(leaves))
			}
		}
	}
}

func TestCheckpointOpensAsSignedNote(t *testing.T) {
	log := protocoltest.NewLog()
	formatted := log.FormatCheckpoint(log.AppendTick(protocol.Hash{}))
	verifier, err := note.NewVerifier(log.FormatVerifierKey())
	if err != nil {
		t.Fatal(err)
	}
	opened, err := note.Open(formatted, note.VerifierList(verifier))
	if err != nil || !strings.HasPrefix(opened.Text, log.Origin+"\n1\n") {
		t.Fatalf("note.Open(%q) = %v, %v", formatted, opened, err)
	}
}

func TestSignatureRulesAgree(t *testing.T) {
	key, message := protocoltest.NewKey("signer"), []byte("message")
	identity := protocol.PublicKey{1}
	cases := []struct {
		key       protocol.PublicKey
		signature protocol.Signature
		expected  bool
	}{
		{key.Public(), key.Sign(message), true},
		{key.Public(), key.Sign(bytes.ToUpper(message)), false},
		{identity, protocol.Signature{1}, true}, // small order: valid under ZIP-215
	}
	cache := protocol.NewSignatureCache(1)
	var batch protocol.SignatureBatch
	for _, test := range cases {
		batch.Add(test.key, message, test.signature)
	}
	for index, batched := range batch.Verify() {
		test := cases[index]
		first, cached := cache.Verify(test.key, message, test.signature), cache.Verify(test.key, message, test.signature)
		if batched != test.expected || first != test.expected || cached != test.expected {
			t.Errorf("case %d: batch %t, single %t, cached %t; expected %t", index, batched, first, cached, test.expected)
		}
	}
	if identity.Validate() == nil || key.Public().Validate() != nil {
		t.Error("Validate must reject exactly the small-order key")
	}
}
