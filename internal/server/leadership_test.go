package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLeaderWithASlowDiskHandsOverAndShedsRequests(t *testing.T) {
	t.Parallel()
	var slowDirectory atomic.Value
	c := startCluster(t, 3, 0, func(config *Config) {
		dataDirectory := config.DataDirectory
		config.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// No fixed delay would exceed that of the other disks on every machine.
			for operation.Kind == errorfs.OpFileWriteAt && slowDirectory.Load() == dataDirectory && t.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}))
	})
	load := c.startWorkload()
	leader, _ := c.findLeader()
	slowDirectory.Store(leader.config.DataDirectory)
	waitUntil(t, "the slow replica follows another and admits nothing", func() bool {
		return c.getStatus(leader).Role == RoleFollower && leader.running.sequencer.getStatus().Admission == sequencing.AdmitNone
	})
	_, err := (&session{cluster: c}).read(leader, protocol.KeyQuery{Key: "key"})
	requireCode(t, err, protocol.CodeUnavailable)
	load.waitForProgress()
	slowDirectory.Store("")
	load.verify(c.replicas...)
}
