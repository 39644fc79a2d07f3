package aggregator

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestDamagedFrameDropsNoOtherAttestation(t *testing.T) {
	original, expected := openTestArchive(t, t.TempDir()), openTestArchive(t, t.TempDir())
	for _, operationCount := range []uint64{1, 2, 3, 4} {
		if storeAttestation(t, original, 5, operationCount); operationCount != 2 {
			storeAttestation(t, expected, 5, operationCount)
		}
	}
	content, err := os.ReadFile(original.getFilePath(5))
	testutil.RequireNoError(t, err)
	frameBytes := len(content) / 4
	for _, offset := range []int{0, 3, 4, frameHeaderBytes, frameBytes - 1} {
		damaged := bytes.Clone(content)
		damaged[1+frameBytes+offset] ^= 0x10
		testutil.RequireNoError(t, os.WriteFile(original.getFilePath(5), damaged, 0o600))
		for _, expectedByteCount := range []int{frameBytes, 0} {
			reopened := openTestArchive(t, original.path)
			if actual := reopened.summarizeEpoch(5); actual != expected.summarizeEpoch(5) || reopened.damagedByteCount != int64(expectedByteCount) {
				t.Fatalf("offset %d: %d attestations remain, and %d bytes are reported; expected 3 and %d", offset, actual.Attestations.Size, reopened.damagedByteCount, expectedByteCount)
			}
		}
	}
}

func TestDamageAfterIndexingIsReported(t *testing.T) {
	stored := openTestArchive(t, t.TempDir())
	hashes := storeBundle(t, stored, 1, 4)
	tree, err := buildBundleTree(stored, 1)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Truncate(stored.getFilePath(1), tree.offsets[1]-1))
	if _, err := tree.proveAttestation(stored, hashes[3]); !protocol.HasCode(err, protocol.CodeInternal) {
		t.Fatalf("error is %v; expected CodeInternal", err)
	}
}

func TestDamagedBundleIsNotReportedAsLackingAnAttestation(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	attestation := c.newAttestation(7, c.server.writeKey("key", "second"))
	epoch := c.sendAttestation(attestation, 0).Epoch
	paths, err := filepath.Glob(filepath.Join(c.configs[0].DataDirectory, "*", attestationsDirectoryName, "*"))
	testutil.RequireNoError(t, err)
	content, err := os.ReadFile(paths[0])
	testutil.RequireNoError(t, err)
	content[bytes.Index(content, wire.Encode(attestation))+1] ^= 1
	testutil.RequireNoError(t, os.WriteFile(paths[0], content, 0o600))
	c.waitUntil("the report of the damage", func() bool {
		err := c.callAggregator(0, protocol.RouteBundleProof, &protocol.BundleProofRequest{Epoch: epoch, AttestationHash: attestation.Hash()}, new(protocol.BundleProof))
		return protocol.HasCode(err, protocol.CodeInternal)
	})
}
