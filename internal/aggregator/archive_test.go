package aggregator

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func openTestArchive(t testing.TB, path string) *archive {
	t.Helper()
	opened, err := openArchive(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = opened.close() })
	return opened
}

// storeAttestation returns the epoch that holds the attestation with operationCount.
func storeAttestation(t testing.TB, target *archive, epoch, operationCount uint64) uint64 {
	t.Helper()
	submitted := &submission{attestation: protocol.Attestation{Operations: protocol.TreeHead{Size: operationCount}}}
	submitted.encoded, submitted.hash = wire.Encode(&submitted.attestation), submitted.attestation.Hash()
	holdingEpoch, _, err := target.addAttestation(epoch, submitted)
	if err == nil {
		err = target.sync()
	}
	if err != nil {
		t.Fatal(err)
	}
	return holdingEpoch
}

func TestArchiveSurvivesEveryTornTail(t *testing.T) {
	path := t.TempDir()
	original := openTestArchive(t, path)
	storeAttestation(t, original, 4, 1)
	storeAttestation(t, original, 5, 2)
	storeAttestation(t, original, 5, 3)
	content, err := os.ReadFile(original.getFilePath(5))
	if err != nil {
		t.Fatal(err)
	}
	for length := 0; length < len(content); length += 7 {
		if err := os.WriteFile(original.getFilePath(5), append(bytes.Clone(content[:length]), 0, 0xff), 0o600); err != nil {
			t.Fatal(err)
		}
		reopened := openTestArchive(t, path)
		if epoch := storeAttestation(t, reopened, 5, 1); epoch != 4 {
			t.Fatalf("length %d: the duplicate is in epoch %d; expected 4", length, epoch)
		}
		storeAttestation(t, reopened, 5, 2)
		storeAttestation(t, reopened, 5, 3)
		if actual, expected := openTestArchive(t, path).summarizeEpoch(5), original.summarizeEpoch(5); actual != expected {
			t.Fatalf("length %d: summary is %+v; expected %+v", length, actual, expected)
		}
	}
}

func TestArchiveRefusesUnknownVersion(t *testing.T) {
	empty := openTestArchive(t, t.TempDir())
	if err := os.WriteFile(empty.getFilePath(1), []byte{2}, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := openArchive(empty.path); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("error is %v; expected one that names format version 2", err)
	}
}

func FuzzArchiveAndPeerRequest(f *testing.F) {
	stored := openTestArchive(f, f.TempDir())
	storeAttestation(f, stored, 0, 1)
	content, err := os.ReadFile(stored.getFilePath(0))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(content)
	f.Add(wire.Encode(&peerRequest{payload: []byte{1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if validBytes, _ := scanFrames(bytes.NewReader(data), func([]byte) error { return nil }); validBytes > int64(len(data)) {
			t.Fatalf("%d of %d bytes are valid", validBytes, len(data))
		}
		if request := new(peerRequest); wire.Decode(data, request) == nil && !bytes.Equal(wire.Encode(request), data) {
			t.Fatal("the peer request has two encodings")
		}
	})
}
