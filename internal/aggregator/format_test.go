package aggregator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	stored := openTestArchive(t, t.TempDir())
	storeAttestation(t, stored, 4, 1)
	attestations, err := os.ReadFile(stored.getFilePath(4))
	testutil.RequireNoError(t, err)
	formattest.CompareWithFixture(t, map[string]any{
		"attestation file": attestations, "attestation file name": filepath.Base(stored.getFilePath(4)),
		"verdict key": []byte(makeVerdictKey(4)), "verdict index": codeIndex(new(uint64(5))), "other keys": []byte(corePrefix + cursorKey),
		"peer request": formattest.NewSample[peerRequest](), "peer statement": makePeerStatement(protocol.Hash{1}, RouteGossip, []byte{2}),
	})
	formattest.RequireLeadingVersion(t, new(peerRequest), codeIndex(new(uint64)))
}
