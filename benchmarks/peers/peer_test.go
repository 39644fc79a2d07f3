package main

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// lastWriteSession answers every read with the last write, whatever its key.
type lastWriteSession struct {
	value    []byte
	revision uint64
}

func (s *lastWriteSession) getValue(context.Context, string) ([]byte, uint64, error) {
	return s.value, s.revision, nil
}

func (s *lastWriteSession) putValue(_ context.Context, _ string, value []byte) (uint64, error) {
	s.value, s.revision = value, s.revision+1
	return s.revision, nil
}

func TestWrongAnswersFailTheRun(t *testing.T) {
	s, err := scenario.Load("workload.yaml")
	if err != nil {
		t.Fatal(err)
	}
	ctx, peer := t.Context(), new(lastWriteSession)
	pool := &sessionPool{slots: []sessionSlot{{session: peer}}}
	p := &peerClient{workload: load.NewWorkload(s), valueBytes: 20, readers: pool, writers: pool, revisions: make([]atomic.Uint64, 2)}
	requireError := func(err error, expected string) {
		t.Helper()
		if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
			t.Fatalf("error is %v; expected %q", err, expected)
		}
	}
	requireError(p.writeKey(ctx, 0), "")
	first := *peer
	requireError(p.writeKey(ctx, 0), "")
	requireError(p.readKey(ctx, 0), "")
	requireError(p.readKey(ctx, 1), "not written to it")
	*peer = first
	requireError(p.readKey(ctx, 0), "revision 1; expected at least 2")
	requireError(p.writeKey(ctx, 0), "revision 2; expected more than 2")
}
