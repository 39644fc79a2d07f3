// Package diskfault slows the disk of a devnet's server.
package diskfault

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
)

// routeDisk is a control route: the time of one operation, the number of delayed operations.
const routeDisk = "/control/disk"

// SetOperationTime makes the server behind a node.ControlClient perform one write or sync in each operationTime, or
// removes that limit for 0. It returns the number of operations that were delayed since the server started.
func SetOperationTime(ctx context.Context, control transport.Caller, operationTime time.Duration) (delayedCount uint64, err error) {
	return transport.CallCBOR[uint64](ctx, control, routeDisk, operationTime)
}

// Disk limits the operations of a file system. The zero value has no limit.
type Disk struct {
	operationTime atomic.Int64
	delayedCount  atomic.Uint64
	// mutex is held during a delayed operation.
	mutex sync.Mutex
}

// WrapFileSystem returns fileSystem with the disk's limit.
func (d *Disk) WrapFileSystem(fileSystem vfs.FS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if d.operationTime.Load() > 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.delayedCount.Add(1)
			time.Sleep(time.Duration(d.operationTime.Load()))
		}
		return nil
	}))
}

// RegisterRoute lets the control key of n call SetOperationTime.
func (d *Disk) RegisterRoute(n *node.Node) {
	n.HandleControl(routeDisk, inbound.BlockingCBOR(func(_ context.Context, operationTime time.Duration) (uint64, error) {
		d.operationTime.Store(int64(operationTime))
		return d.delayedCount.Load(), nil
	}))
}
