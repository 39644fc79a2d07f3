package directory

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// barrierStorage answers no read until readCount reaches concurrentReadCount.
type barrierStorage struct {
	emptySharedStorage
	readCount atomic.Int32
	released  chan struct{}
	release   sync.Once
}

const concurrentReadCount = 8

func (s *barrierStorage) Get(hash protocol.Hash) ([]byte, error) {
	if s.readCount.Add(1) >= concurrentReadCount {
		s.release.Do(func() { close(s.released) })
	}
	select {
	case <-s.released:
		return s.BlobStore.Get(hash)
	case <-time.After(10 * time.Second):
		return nil, fmt.Errorf("%d reads have started; expected %d", s.readCount.Load(), concurrentReadCount)
	}
}

func TestPageLoadsSharedValuesConcurrently(t *testing.T) {
	const valueCount = 40
	f := newFixture(t, 1)
	for index := range valueCount {
		f.sequence(f.makeWrite(fmt.Sprint("acme/", index), f.drawBytes(MaxInlineValueBytes+1)))
	}
	local := emptySharedStorage{f.store.blobs}

	f.store.blobs = &barrierStorage{emptySharedStorage: local, released: make(chan struct{})}
	follower := openFollower(t, false)
	if replayPage(t, f.store, follower); follower.Size() != f.store.Size() {
		t.Errorf("the page has %d entries; expected %d", follower.Size(), f.store.Size())
	}

	f.store.blobs = &barrierStorage{emptySharedStorage: local, released: make(chan struct{})}
	page, err := f.store.AnswerRecords(&protocol.RecordsRequest{WithValues: true})
	testutil.RequireNoError(t, err)
	if len(page.Records) != len(f.records) {
		t.Errorf("the page has %d records; expected %d", len(page.Records), len(f.records))
	}
	for _, record := range page.Records {
		if !bytes.Equal(record.Value, f.records[record.Write.Key].Value) {
			t.Errorf("key %q has another value than its write", record.Write.Key)
		}
	}
}
