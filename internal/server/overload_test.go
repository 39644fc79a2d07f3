package server

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// Every batch with writes is large, so its proofs overlap the next batch. A proof from the wrong state fails verification.
func TestProofsOfLargeBatchesMatchTheirState(t *testing.T) {
	t.Parallel()
	const writerCount, readerCount, versionCount = 4, 8, 20
	c := startCluster(t, 3, 0, func(config *Config) { config.TickInterval = time.Millisecond })
	var writers, readers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for version := uint64(1); version <= versionCount; version++ {
				writes := make([]protocol.WriteWithValue, directory.MinPipelinedWrites)
				for index := range writes {
					writes[index] = c.makeOwnerWrite(fmt.Sprint(writer, "-", index), version, []byte{byte(version)})
				}
				retryTimeouts(c, func() ([]protocol.WriteResult, error) {
					return (&session{cluster: c}).write(c.replicas[writer%3], writes...)
				})
			}
		})
	}
	queries, finished := make([]protocol.KeyQuery, protocol.MaxReadKeys), make(chan struct{})
	for index := range queries {
		queries[index].Key = fmt.Sprint(index%writerCount, "-", index)
	}
	for reader := range readerCount {
		readers.Go(func() {
			for client := (&session{cluster: c}); ; {
				_, err := client.read(c.replicas[reader%3], queries...)
				if err != nil && !isStarvedCosigning(err) && (!protocol.HasCode(err, protocol.CodeUnavailable) || strings.Contains(err.Error(), "replaced the state")) {
					t.Errorf("read failed: %v", err)
					return
				}
				select {
				case <-finished:
					return
				default:
				}
			}
		})
	}
	writers.Wait()
	close(finished)
	readers.Wait()
	(&session{cluster: c}).requireValue(c.replicas[0], "0-0", []byte{versionCount})
}
