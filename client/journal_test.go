package client

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// hookedStore calls onCommit in each commit.
type hookedStore struct {
	Store
	onCommit func()
}

func (s hookedStore) Commit(changes []Change) error {
	s.onCommit()
	return s.Store.Commit(changes)
}

// countCommitWaiters returns the number of goroutines that wait in persist for a mutex.
func countCommitWaiters() (count int) {
	stacks := make([]byte, 1<<24)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, "TestWaitersShareOneCommit") {
			count++
		}
	}
	return count
}

// Another call adds a change during each commit, as under a steady load.
func TestWaitersShareOneCommit(t *testing.T) {
	const waiterCount = 20
	c, commitCount := &Client{session: session.New(session.Config{Limits: &session.DefaultLimits}, session.NewLogStatus(protocol.Hash{}, make([]protocol.LogConfiguration, 1), nil)), journal: new(journal)}, 0
	addChange := func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.journal.put(valuePrefix, 0, []byte("value"))
	}
	c.journal.store = hookedStore{NewMemoryStore(), func() { commitCount++; addChange() }}
	c.journal.commitMutex.Lock()
	var waiters sync.WaitGroup
	for range waiterCount {
		addChange()
		waiters.Go(func() {
			if err := c.persist(); err != nil {
				t.Error(err)
			}
		})
	}
	for countCommitWaiters() < waiterCount {
		time.Sleep(time.Millisecond)
	}
	c.journal.commitMutex.Unlock()
	if waiters.Wait(); commitCount != 1 {
		t.Errorf("%d waiters have made %d commits; expected 1", waiterCount, commitCount)
	}
}
