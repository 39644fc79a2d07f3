package aggregator

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func storeBundle(t testing.TB, target *archive, epoch, count uint64) (hashes []protocol.Hash) {
	for number := range count {
		attestation := protocol.Attestation{Operations: protocol.TreeHead{Size: number}, RejectedCount: epoch, Views: make([]protocol.Checkpoint, 1)}
		hashes = append(hashes, attestation.Hash())
		_, _, err := target.addAttestation(epoch, &submission{attestation: attestation, encoded: wire.Encode(&attestation), hash: hashes[number]})
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, target.sync())
	return hashes
}

func TestBundleTreeProvesEveryAttestation(t *testing.T) {
	stored, cache := openTestArchive(t, t.TempDir()), new(bundleTreeCache)
	for _, count := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, chunkSize - 1, chunkSize, chunkSize + 1, 4 * chunkSize, 7*chunkSize + 5} {
		hashes := storeBundle(t, stored, count, count)
		tree, err := cache.loadTree(stored, count)
		testutil.RequireNoError(t, err)
		for index, hash := range hashes {
			proof, err := tree.proveAttestation(stored, hash)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, proof.Proof.VerifyInclusion(stored.summarizeEpoch(count).Attestations, uint64(index), hash))
		}
		hashes[0][31]++
		if _, err := tree.proveAttestation(stored, hashes[0]); !protocol.HasCode(err, protocol.CodeNotFound) {
			t.Fatalf("error for a hash with an equal prefix is %v; expected CodeNotFound", err)
		}
	}
}

// BenchmarkBundleProof proves random attestations of 35 epochs with 100,000 each, 64 at a time, from an empty cache.
func BenchmarkBundleProof(b *testing.B) {
	stored, cache := openTestArchive(b, b.TempDir()), new(bundleTreeCache)
	var hashes [][]protocol.Hash
	for epoch := range uint64(35) {
		hashes = append(hashes, storeBundle(b, stored, epoch, 100_000))
	}
	b.ResetTimer()
	runConcurrently(64, b.N, func(int) {
		epoch := rand.N(uint64(len(hashes)))
		tree, err := cache.loadTree(stored, epoch)
		if err == nil {
			_, err = tree.proveAttestation(stored, hashes[epoch][rand.N(100_000)])
		}
		if err != nil {
			b.Error(err)
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "proofs/s")
}
