package mirror

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestMirrorReportsAndRepairsADamagedValue(t *testing.T) {
	log, options, value := protocoltest.NewLog(), Options{Path: t.TempDir()}, strings.Repeat("v", 100_000)
	appendValues(log, "key", value)
	state, m := newLogState(log, log.Size()), openMirror(t, options)
	remote := newRemote(state)
	expectNoError(t, errors.Join(fetchLog(m, log), m.applyAudited(t.Context(), remote, state), m.Close()))
	expectNoError(t, filepath.WalkDir(options.Path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, "/blobs/") {
			return err
		}
		return os.WriteFile(path, []byte(strings.ToUpper(value)), 0o600)
	}))
	m = openMirror(t, options)
	if !m.getStatus(state).isVerifying {
		t.Error("the values count as verified before they are read")
	}
	var wasReported atomic.Bool
	remote.call = func(_ context.Context, _ protocol.Endpoint, route string, request, response wire.Message) error {
		wasReported.Store(m.getStatus(state).DamagedValueCount == 1)
		return newSource(log, nil)(route, request, response)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var repairs sync.WaitGroup
	defer repairs.Wait()
	defer cancel()
	repairs.Go(func() { _ = m.runRepairs(ctx, remote.NewNetwork(log.ID, m.options.Logger)) }) // It ends with ctx.
	testutil.WaitUntil(t, time.Minute, "the value is reported and repaired", func() bool { return wasReported.Load() && m.getStatus(state).DamagedValueCount == 0 })
	expectNoError(t, m.NewOverlay().VisitRecords(true, func(*protocol.RecordsResponse) error { return nil }))
}
