package directory

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// FuzzInitialState checks that only a file with the registered records and their values is loaded.
func FuzzInitialState(f *testing.F) {
	log, value := protocoltest.NewLog(), []byte("value")
	record := protocol.WriteWithValue{Write: *log.NewWrite("owner", "key", value), Value: value}
	descriptor := log.LogDescriptor
	descriptor.Generation, descriptor.InitialStateRoot = 1, log.AppendWrite(&record.Write).StateRoot
	encode := func(hasValues bool, records ...protocol.WriteWithValue) []byte {
		var content bytes.Buffer
		writer := NewInitialStateWriter(&content, hasValues)
		if err := errors.Join(writer.WritePage(protocol.RecordsResponse{Records: records}), writer.Finish()); err != nil {
			f.Fatal(err)
		}
		return content.Bytes()
	}
	valid := encode(true, record)
	for _, content := range [][]byte{valid, valid[:len(valid)-1], encode(false, record), encode(true), bytes.Replace(valid, value, []byte("other"), 1)} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		store, err := Open(Options{FileSystem: vfs.NewMem(), Log: protocol.NewLog(descriptor, nil), CacheBytes: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		var lookup Lookup
		err = errors.Join(store.readInitialState(bytes.NewReader(content)), store.Read("key", &lookup))
		if isLoaded := err == nil; isLoaded != bytes.Equal(lookup.Value, value) || isLoaded == store.NeedsInitialState() || (!isLoaded && bytes.Equal(content, valid)) {
			t.Fatalf("load returned %v, and the key has value %q", err, lookup.Value)
		}
	})
}
