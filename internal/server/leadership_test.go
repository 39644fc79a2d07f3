package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestLeaderWithASlowDiskHandsOverAndShedsRequests(t *testing.T) {
	t.Parallel()
	var slowDirectory atomic.Value
	c := startCluster(t, 3, 0, func(config *Config) {
		dataDirectory := config.DataDirectory
		config.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && slowDirectory.Load() == dataDirectory {
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		}))
	})
	load := c.startWorkload()
	leader, _ := c.findLeader()
	slowDirectory.Store(leader.config.DataDirectory)
	waitUntil(t, "the slow replica follows another and refuses reads", func() bool {
		_, err := (&session{cluster: c}).read(leader, protocol.KeyQuery{Key: "key"})
		return strings.Contains(fmt.Sprint(err), errDelegated.Error()) && c.getStatus(leader).Role == RoleFollower
	})
	load.waitForProgress()
	slowDirectory.Store("")
	load.verify(c.replicas...)
}
