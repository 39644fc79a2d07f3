package aggregator

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// At a start, the scan of the last entries adds a value that the bucket has lost as an arriving one. The virtual clock keeps it so.
func TestReadinessWaitsForAnArrivingValueOnlyIfItsWriteIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := directory.Open(directory.Options{Path: "/store", FileSystem: vfs.NewMem(), Log: protocoltest.NewLog().Log})
		testutil.RequireNoError(t, err)
		defer func() { testutil.RequireNoError(t, store.Close()) }()
		for timestamp := range uint64(3) {
			_, err := store.Sequence(directory.Batch{TimestampMillis: timestamp}, directory.Commit{})
			testutil.RequireNoError(t, err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- (&values.Repairer{Store: store, Logger: slog.Default()}).Run(ctx) }()
		testutil.WaitUntil(t, time.Minute, "the verification of the values", store.GetInventory().IsVerified)
		cancel()
		testutil.RequireNoError(t, <-result)

		store.GetInventory().Add(values.Missing{LogSize: 2, HasEntry: true, Write: new(protocol.Write)})
		a, state := &aggregator{log: &replayedLog{Store: store}}, &contract.LogState{Configurations: []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}}
		const reasonMissing = "fetching 1 values that are missing or damaged on this disk"
		for savedSize, expected := range map[uint64]string{1: "", 2: reasonMissing, 3: reasonMissing} {
			state.Progress.Saved, err = store.HeadAt(savedSize)
			testutil.RequireNoError(t, err)
			if actual := a.findMissingData(&ledgerView{tip: state, final: state}); actual != expected {
				t.Errorf("with the write at size 2 and the saved size %d, the reason is %q; expected %q", savedSize, actual, expected)
			}
		}
	})
}
