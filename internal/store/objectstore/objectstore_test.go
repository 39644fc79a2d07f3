package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/internal/store/objectstore/s3test"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

const uploadTimeout = 2 * time.Minute

var (
	ownerKey  = protocol.NewKeyFromSeed([32]byte{1})
	serverKey = protocol.NewKeyFromSeed([32]byte{2})
	testLog   = protocol.NewLog(protocol.LogDescriptor{Directory: "test", Owner: ownerKey.Public(), ServerKey: serverKey.Public()}, nil)
)

// requireRefusal also rules out ErrCorrupt, on which a replica would exit.
func requireRefusal(t *testing.T, err error, code protocol.ErrorCode) {
	t.Helper()
	if !protocol.HasCode(err, code) || errors.Is(err, directory.ErrCorrupt) {
		t.Fatalf("error is %v; expected a refusal with code %d", err, code)
	}
}

// fixture is a store with a bucket, under a prefix of its own.
type fixture struct {
	*testing.T
	server *s3test.Server
	prefix string
	bucket *objectstore.Bucket
	values *objectstore.Values
	store  *directory.Store
	random *rand.ChaCha8
	// valueByIndex has the value of every write in the log.
	valueByIndex map[uint64][]byte
	versions     map[string]uint64
}

func newFixture(t *testing.T, server *s3test.Server, prefix string) *fixture {
	f := &fixture{T: t, server: server, prefix: prefix, random: rand.NewChaCha8([32]byte{}), valueByIndex: map[uint64][]byte{}, versions: map[string]uint64{}}
	config := server.Config
	config.Prefix = prefix
	var err error
	f.bucket, err = objectstore.NewBucket(config, testLog.ID, prometheus.NewRegistry())
	testutil.RequireNoError(t, err)
	f.store, err = directory.Open(directory.Options{
		Path: "store", FileSystem: vfs.NewMem(), Log: testLog, CacheBytes: 1 << 20,
		ShareBlobs: func(local values.BlobStore) values.SharedBlobStore {
			f.values = f.bucket.NewValues(t.Context(), local)
			return f.values
		},
	})
	testutil.RequireNoError(t, err)
	f.values.Writes = f.store
	t.Cleanup(func() { testutil.RequireNoError(t, f.store.Close()) })
	return f
}

func (f *fixture) writeValue(key string, length int) []byte {
	value := make([]byte, length)
	_, _ = f.random.Read(value)
	return f.writeBytes(key, value)
}

func (f *fixture) writeBytes(key string, value []byte) []byte {
	f.versions[key]++
	write := protocol.Write{Key: key, Version: f.versions[key], ValueHash: protocol.HashBytes(value)}
	testLog.SignWrite(&write, ownerKey)
	f.valueByIndex[f.store.Size()] = value
	_, err := f.store.Sequence(directory.Batch{Writes: []protocol.WriteWithValue{{Write: write, Value: value}}}, directory.Commit{})
	testutil.RequireNoError(f.T, err)
	return value
}

// fillLog writes small and large values to a few keys until the log has size entries.
func (f *fixture) fillLog(size uint64) {
	for count := 0; f.store.Size() < size; count++ {
		length := 100
		if count%200 == 7 {
			length = directory.MaxInlineValueBytes + 1
		}
		f.writeValue(fmt.Sprint("key", count%10), length)
	}
}

func (f *fixture) readValue(key string) ([]byte, error) {
	var lookup directory.Lookup
	err := errors.Join(f.store.Read(key, &lookup), f.store.LoadBlob(&lookup))
	return lookup.Value, err
}

func (f *fixture) expectValue(key string, expected []byte) {
	f.Helper()
	if actual, err := f.readValue(key); err != nil || !bytes.Equal(actual, expected) {
		f.Fatalf("key %q has %d bytes that differ from the %d written; error %v", key, len(actual), len(expected), err)
	}
}

func (f *fixture) expectLocalCount(expected int) {
	f.Helper()
	if hashes, err := f.values.BlobStore.List(); err != nil || len(hashes) != expected {
		f.Fatalf("the local disk has %d values, error %v; expected %d", len(hashes), err, expected)
	}
}

// uploadValues and archiveEntries repeat a failed call, as a server does: SeaweedFS may stall its first uploads.
func (f *fixture) uploadValues() {
	f.Helper()
	testutil.WaitUntil(f.T, uploadTimeout, "the values are uploaded", func() bool { return f.values.UploadPending(f.Context()) == nil })
	f.expectLocalCount(0)
}

func (f *fixture) archiveEntries() (prunableIndex uint64) {
	f.Helper()
	testutil.WaitUntil(f.T, uploadTimeout, "the entries are archived", func() bool {
		var err error
		prunableIndex, err = f.bucket.ArchiveEntries(f.Context(), f.store, f.store.Size())
		return err == nil
	})
	return prunableIndex
}

func (f *fixture) readArchive(start uint64) (*protocol.EntriesResponse, error) {
	checkpoint := testLog.SignCheckpoint(f.store.GetStatus().Head, serverKey)
	return f.bucket.AnswerEntries(f.Context(), f.store, &protocol.EntriesRequest{Start: start, WithValues: true}, checkpoint)
}

func (f *fixture) getObject(name string) []byte {
	object, err := f.server.Client.GetObject(f.Context(), f.server.Config.Bucket, name, minio.GetObjectOptions{})
	testutil.RequireNoError(f.T, err)
	defer object.Close()
	content, err := io.ReadAll(object)
	testutil.RequireNoError(f.T, err)
	return content
}

func (f *fixture) putObject(name string, content []byte) {
	_, err := f.server.Client.PutObject(f.Context(), f.server.Config.Bucket, name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	testutil.RequireNoError(f.T, err)
}

func (f *fixture) removeObject(name string) {
	testutil.RequireNoError(f.T, f.server.Client.RemoveObject(f.Context(), f.server.Config.Bucket, name, minio.RemoveObjectOptions{}))
}

func flipLastBit(content []byte) []byte {
	content = bytes.Clone(content)
	content[len(content)-1] ^= 1
	return content
}

func TestSeaweedFS(t *testing.T) {
	testutil.RequireLongTests(t)
	server := s3test.Start(t)
	for name, check := range map[string]func(*fixture){
		"archive": checkArchiveKeepsHistory, "wrong-value": checkWrongValueIsRefused, "wrong-archive": checkWrongArchiveIsRefused,
		"outage": checkOutageLosesNothing, "snapshot": checkSnapshotOmitsSharedValues, "credentials": checkWrongCredentialsLoseNothing,
		"own-values": checkOnlyOwnUnusedValuesAreDeleted, "deletion-race": checkValueThatIsNeededDuringItsDeletionStays, "expired-archive": checkValuesLeaveWithTheirArchive,
		"late-deletion": checkLateDeletionKeepsARewrittenValue, "unsaved-replacement": checkValueStaysUntilItsReplacementIsSaved,
		"write-without-value": checkWriteWithoutALocalValueGetsItsOwnObject, "earlier-release": checkObjectOfAnEarlierReleaseStays,
	} {
		t.Run(name, func(t *testing.T) { check(newFixture(t, server, name)) })
	}
}

func checkArchiveKeepsHistory(f *fixture) {
	const archivedSize = 10 * directory.ArchiveEntries
	f.fillLog(archivedSize + 500)
	end := f.archiveEntries()
	if end != archivedSize {
		f.Fatalf("prunable index is %d; expected %d", end, archivedSize)
	}
	// Superseded values must survive a prune that precedes their upload.
	testutil.RequireNoError(f.T, f.store.Prune(end))
	f.uploadValues()
	for index := uint64(3); index < end; {
		page, err := f.readArchive(index)
		testutil.RequireNoError(f.T, err)
		_, err = page.Proof.Verify(page.Checkpoint.TreeHead)
		testutil.RequireNoError(f.T, err)
		for offset, entry := range page.Entries {
			leaf, err := f.store.ReadNode(protocol.NodeID{Index: index})
			if err != nil || leaf != protocol.HashLeaf(entry) || !bytes.Equal(page.Values[offset], f.valueByIndex[index]) {
				f.Fatalf("archived entry %d or its value differs from what was written; error %v", index, err)
			}
			index++
		}
	}
}

func checkWrongValueIsRefused(f *fixture) {
	stale := f.writeValue("large", 50_000)
	current := f.writeValue("large", protocol.MaxValueBytes)
	f.uploadValues()
	name := f.server.ListObjects(protocol.HashBytes(current).String())[0]
	for _, content := range [][]byte{stale, flipLastBit(current), current[:1000], append(bytes.Clone(current), 0)} {
		f.putObject(name, content)
		_, err := f.readValue("large")
		requireRefusal(f.T, err, protocol.CodeUnavailable)
	}
	f.removeObject(name)
	_, err := f.readValue("large")
	requireRefusal(f.T, err, protocol.CodeUnavailable)

	// A damaged local copy is not uploaded, and a good one repairs the object.
	f.putObject(name, stale)
	testutil.RequireNoError(f.T, f.values.Put(protocol.HashBytes(current), current[1:]))
	if err := f.values.UploadPending(f.Context()); err == nil {
		f.Fatal("a value with the wrong hash was uploaded")
	}
	testutil.RequireNoError(f.T, f.values.Put(protocol.HashBytes(current), current))
	f.uploadValues()
	f.expectValue("large", current)
}

func checkWrongArchiveIsRefused(f *fixture) {
	f.fillLog(2 * directory.ArchiveEntries)
	f.archiveEntries()
	names := f.server.ListObjects("wrong-archive/v1/" + testLog.ID.String() + "/entries/")
	original := f.getObject(names[0])
	wrongValue := bytes.Replace(original, f.valueByIndex[2], flipLastBit(f.valueByIndex[2]), 1)
	valueHash := protocol.HashBytes(f.valueByIndex[4])
	wrongEntry := bytes.Replace(original, valueHash[:], flipLastBit(valueHash[:]), 1)
	for _, content := range [][]byte{f.getObject(names[1]), wrongValue, wrongEntry, original[:len(original)/2], append([]byte{2}, original[1:]...)} {
		f.putObject(names[0], content)
		_, err := f.readArchive(0)
		requireRefusal(f.T, err, protocol.CodeUnavailable)
	}
	f.removeObject(names[1])
	_, err := f.readArchive(directory.ArchiveEntries)
	requireRefusal(f.T, err, protocol.CodePruned)

	// A replica that still has the entries repairs both objects before it prunes.
	f.archiveEntries()
	for _, start := range []uint64{0, directory.ArchiveEntries} {
		_, err = f.readArchive(start)
		testutil.RequireNoError(f.T, err)
	}
}

// expectUploadsFail writes values and entries, and checks that they stay local.
func (f *fixture) expectUploadsFail(ctx context.Context) []byte {
	f.fillLog(directory.ArchiveEntries)
	value := f.writeValue("large", 50_000)
	end, archiveErr := f.bucket.ArchiveEntries(ctx, f.store, f.store.Size())
	if uploadErr := f.values.UploadPending(ctx); uploadErr == nil || archiveErr == nil || end != 0 {
		f.Fatalf("errors are %v and %v, and the prunable index is %d; expected two errors and 0", uploadErr, archiveErr, end)
	}
	f.expectLocalCount(4)
	f.expectValue("large", value)
	return value
}

func checkOutageLosesNothing(f *fixture) {
	resume := f.server.Pause()
	defer resume()
	ctx, cancel := context.WithTimeout(f.Context(), time.Second)
	defer cancel()
	value := f.expectUploadsFail(ctx)
	resume()
	f.uploadValues()
	f.expectValue("large", value)
}

func checkWrongCredentialsLoseNothing(f *fixture) {
	f.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	newFixture(f.T, f.server, "credentials").expectUploadsFail(f.Context())
}

func checkSnapshotOmitsSharedValues(f *fixture) {
	shared := f.writeValue("shared", 1<<20)
	f.uploadValues()
	local := f.writeValue("local", 50_000)
	snapshot, err := f.store.NewSnapshot()
	testutil.RequireNoError(f.T, err)
	var stream bytes.Buffer
	testutil.RequireNoError(f.T, errors.Join(snapshot.Export(&stream, nil), snapshot.Close()))

	replica := newFixture(f.T, f.server, "snapshot")
	testutil.RequireNoError(f.T, replica.store.Import(bytes.NewReader(stream.Bytes()), nil))
	replica.expectLocalCount(1)
	replica.expectValue("shared", shared)
	replica.expectValue("local", local)
	if err := newFixture(f.T, f.server, "elsewhere").store.Import(&stream, nil); err == nil || !strings.Contains(err.Error(), "not configured to use") {
		f.Fatalf("a replica with another prefix imported the snapshot with error %v", err)
	}
}

func TestNewBucketRefusesInvalidConfig(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "HOME", "AWS_SHARED_CREDENTIALS_FILE"} {
		t.Setenv(name, "")
	}
	for config, expected := range map[objectstore.Config]string{
		{Bucket: "values"}:                                                                      `endpoint is ""`,
		{Endpoint: "127.0.0.1:1", Bucket: "values"}:                                             "expected https://HOST",
		{Endpoint: "http://127.0.0.1:1/values", Bucket: "values"}:                               "expected https://HOST",
		{Endpoint: "http://127.0.0.1:1", Bucket: "values", Prefix: strings.Repeat("p", 900)}:    "prefix of 900 bytes",
		{Endpoint: "https://s3.eu-west-1.amazonaws.com", Bucket: "values", Region: "us-east-1"}: `is in region "eu-west-1"`,
		{Endpoint: "http://127.0.0.1:1"}:                                                        `bucket is ""`,
		{Endpoint: "http://127.0.0.1:1", Bucket: "values"}:                                      "AWS_ACCESS_KEY_ID",
	} {
		if _, err := objectstore.NewBucket(config, testLog.ID, prometheus.NewRegistry()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %+v is %v; expected it to contain %q", config, err, expected)
		}
	}
}
