package transfer

import (
	"context"
	"errors"
	"os"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// ListRecords visits every record of the latest log without its value, tombstones included, in any order.
// They are one verified state, which has every saved write.
// Without mustBeSaved, that state may be beyond the saved head.
func ListRecords(ctx context.Context, remote *mirror.Remote, mustBeSaved bool, visit func(*protocol.WriteWithValue) error) (err error) {
	scratchDirectory, err := os.MkdirTemp("", "tallyrod-list-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratchDirectory)) }()
	log := remote.GetFinalState().LatestLog()
	store, err := directory.Open(directory.Options{Path: scratchDirectory, Log: protocol.NewLog(log.Descriptor(), nil), MayLackValues: true})
	if err != nil {
		return err
	}
	load := remote.LoadReplayedListing
	if mustBeSaved {
		load = remote.LoadSavedRecords
	}
	if err = load(ctx, log, store); err == nil {
		err = newState(store, log.ID).visitEachRecord(ctx, false, visit)
	}
	return errors.Join(err, store.Close())
}
