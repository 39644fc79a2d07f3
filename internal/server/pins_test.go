package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestValueOfALostWriteIsDeletedFromAQuietLog(t *testing.T) {
	t.Parallel()
	const batchWrites = 50
	c := startCluster(t, 3, 0, func(config *Config) { config.Retention = time.Second })
	target, client, lost := c.replicas[0], &session{cluster: c}, c.makeOwnerWrite("key", 1, makeLargeValue("lost"))
	pin, err := target.running.store.PinValue(&lost)
	testutil.RequireNoError(t, err)
	// Ticks alone would take 100 s.
	for size := target.running.store.Size(); size+3*batchWrites < pin.ExpirySize; size = target.running.store.Size() {
		var writes []protocol.WriteWithValue
		for index := range batchWrites {
			writes = append(writes, c.makeOwnerWrite(fmt.Sprint(size, "/", index), 1, []byte("value")))
		}
		retryTimeouts(c, func() ([]protocol.WriteResult, error) { return client.write(target, writes...) })
	}
	waitUntil(t, "the value is deleted", func() bool {
		_, err := os.Stat(getBlobPath(target, lost.Value))
		return errors.Is(err, fs.ErrNotExist)
	})
	if size := target.running.store.Size(); size < pin.ExpirySize {
		t.Errorf("the value is deleted at size %d; a reference is valid until size %d", size, pin.ExpirySize)
	}
}
