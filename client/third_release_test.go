package client_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
)

// The third release wrote these entries of a Store against the mock cluster.
func TestWritesOfTheThirdReleaseResume(t *testing.T) {
	f, store := newFixture(t), client.NewMemoryStore()
	var entries map[string][]byte
	expectError(t, json.Unmarshal(must(os.ReadFile("testdata/third-release-writes.json")), &entries), nil)
	for key, value := range entries {
		expectError(t, store.Commit([]client.Change{{Key: key, Value: value}}), nil)
	}
	f.appendWrite("alice", "alice/queued", "first")
	f.appendWrite("alice", "alice/overtaken", "of another client")
	c := f.newClient(client.Options{Store: store, ManualResend: true})
	c.ResendWritesAndWait(f.ctx, time.Minute)
	var writes []string
	for _, write := range c.ListWrites() {
		writes = append(writes, fmt.Sprint(strings.TrimPrefix(write.Key, "alice/"), " ", write.Version, " ", write.State))
	}
	expectEqual(t, "resumed writes", strings.Join(writes, ", "),
		"queued 1 receipted, queued 2 receipted, queued 3 receipted, withdrawn 1 failed, withdrawn 1 receipted, overtaken 1 failed, overtaken 2 failed")
}
