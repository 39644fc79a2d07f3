package server

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
)

var errPowerLoss = errors.New("power loss")

// crashableDisk fails each sync of the Raft log that ends after isPoweredOff is set,
// so a replica acknowledges nothing that a later CrashClone lacks.
type crashableDisk struct {
	*crashdisk.Disk
	isPoweredOff atomic.Bool
}

type crashableSegment struct {
	vfs.File
	disk *crashableDisk
}

func (d *crashableDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.Disk.OpenReadWrite(name, category, options...)
	return crashableSegment{file, d}, err
}

func (s crashableSegment) SyncData() error {
	time.Sleep(time.Millisecond) // leaves time for a response that does not wait for the sync
	if err := s.File.SyncData(); !s.disk.isPoweredOff.Load() {
		return err
	}
	return errPowerLoss
}

// simulatePowerLoss stops targets at one moment. Their disks keep what was synced and a random part of the rest.
func (c *testCluster) simulatePowerLoss(crash vfs.CrashCloneCfg, targets ...*testReplica) {
	for _, target := range targets {
		target.config.fileSystem.(*crashableDisk).isPoweredOff.Store(true)
	}
	for _, target := range targets {
		target.config.fileSystem = &crashableDisk{Disk: target.config.fileSystem.(*crashableDisk).CrashClone(crash)}
	}
	for _, target := range targets {
		target.cancel()
		if err := c.waitForExit(target); err != nil && !errors.Is(err, errPowerLoss) {
			c.Errorf("%s: %v", target.config.DataDirectory, err)
		}
	}
}

func TestPowerLossUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, func(config *Config) {
		config.fileSystem, config.RaftLogBytes = &crashableDisk{Disk: crashdisk.New()}, 64<<10
	})
	load, random := c.startWorkload(), rand.New(rand.NewPCG(3, 4))
	for round := range 6 {
		load.waitForProgress()
		leader, others := c.findLeader()
		if round%2 == 1 { // The store is then the only copy of the compacted entries.
			segment := c.listRaftSegments(leader)[0]
			waitUntil(t, "the leader compacts its log", func() bool { return c.listRaftSegments(leader)[0] != segment })
		}
		targets := [][]*testReplica{c.replicas, c.replicas, {leader, others[0]}}[round%3]
		c.simulatePowerLoss(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50}[round/3], RNG: random}, targets...)
		c.start(targets...)
		c.waitUntilServing(c.replicas...)
	}
	load.verify(c.replicas...)
}
