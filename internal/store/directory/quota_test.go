package directory

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestQuotaRefusesOnlyGrowthByPublishers(t *testing.T) {
	f := newFixture(t, 50)
	f.appendBatches(20)
	requireRefusal := func(key string, value []byte, code protocol.ErrorCode) {
		t.Helper()
		previous, existed := f.records[key]
		result, err := f.store.Sequence(Batch{Writes: []protocol.WriteWithValue{f.makeWrite(key, value)}}, Commit{})
		testutil.RequireNoError(t, err)
		requireCode(t, result.Results[0].Refusal, code)
		if f.entries, f.records[key] = append(f.entries, result.Tick.Entry), previous; !existed {
			delete(f.records, key)
		}
	}
	requireRefusal(QuotaKey, []byte("plenty"), protocol.CodeInvalid)
	quota := f.store.GetStatus().StoredBytes + 100_000
	f.sequence(f.makeWrite(QuotaKey, fmt.Appendf(nil, "%d\r\n", quota)), f.makeWrite("acme/large", f.drawBytes(60_000)))
	for range 2 {
		expected := Usage{MaxStoredBytes: quota}
		for key, record := range f.records {
			expected.StoredBytes += uint64(len(key) + len(record.Value) + recordOverheadBytes)
		}
		if usage := f.store.GetStatus().Usage; usage != expected {
			t.Fatalf("usage is %+v; expected %+v", usage, expected)
		}
		requireRefusal("acme/second", f.drawBytes(60_000), protocol.CodeTooLarge)
		f.store = reopenStore(t, f.store)
	}
	// Above the cap, the owner may add, and a publisher may replace and delete.
	f.sequence(f.makeWrite("large", f.drawBytes(60_000)), f.makeWrite("acme/large", f.drawBytes(60_000)), f.makeWrite("acme/large", nil))
	f.sequence(f.makeWrite(QuotaKey, nil), f.makeWrite("acme/second", f.drawBytes(200_000)))
}
