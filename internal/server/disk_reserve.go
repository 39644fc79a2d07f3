package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/diskspace"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

// A replica leaves the cluster before its disk is full, and starts again without Raft. It then only prunes
// and serves its stored log to a migration, until enough space is free (journal/freeing-space.md).

const (
	diskCheckInterval = 20 * time.Millisecond
	// A replica with a full disk prunes at least every fullDiskPruneInterval, and its Raft log has segments for fullDiskRaftLogBytes.
	fullDiskPruneInterval = 2 * time.Second
	fullDiskRaftLogBytes  = 1 << 20

	reasonDiskFull = "the disk is nearly full, so this replica only prunes and serves its data to a migration; add space, or shorten `retention`"
)

var errFreeSpaceChanged = errors.New("the free space has passed its limit; starting again")

func (r *replica) measureDisk() (diskspace.Usage, error) {
	usage, err := diskspace.Measure(cmp.Or(r.config.fileSystem, vfs.Default), r.config.DataDirectory)
	if err != nil {
		return usage, fmt.Errorf("free space of data_directory: %w", err)
	}
	return usage, nil
}

// checkInitialSpace sets isDiskFull before anything is written.
func (r *replica) checkInitialSpace() error {
	if err := diskspace.UpdateBallast(cmp.Or(r.config.fileSystem, vfs.Default), r.config.DataDirectory); err != nil {
		return err
	}
	usage, err := r.measureDisk()
	if r.isDiskFull = !usage.HasRecovered(); err == nil && r.isDiskFull {
		r.config.RaftLogBytes = min(r.config.RaftLogBytes, fullDiskRaftLogBytes)
		r.node.Logger.Error(reasonDiskFull, "free_bytes", usage.FreeBytes, "required_bytes", usage.ReserveBytes/2)
	}
	return err
}

// watchFreeSpace returns errFreeSpaceChanged once isDiskFull must change.
func (r *replica) watchFreeSpace(ctx context.Context) error {
	return wait.Repeat(ctx, diskCheckInterval, func() error {
		usage, err := r.measureDisk()
		if err == nil && ((r.isDiskFull && usage.HasRecovered()) || (!r.isDiskFull && usage.IsSpent())) {
			return errFreeSpaceChanged
		}
		return err
	})
}

// listFullDiskTasks returns what a replica with a full disk runs. To its peers it is down.
func (r *replica) listFullDiskTasks() []func(context.Context) error {
	r.node.SetNotReady(reasonDiskFull)
	refusePeers := func(ctx context.Context) error {
		defer r.node.PeerServer.RefuseConnections()()
		<-ctx.Done()
		return nil
	}
	return []func(context.Context) error{
		r.node.PublicServer.Serve, r.node.ServeAdmin, refusePeers, r.ledger.run, r.relay.Run, r.enforceRetention, r.uploadValues, r.uploadHashes,
	}
}
