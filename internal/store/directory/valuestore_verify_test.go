package directory

import "testing"

// A selection that no source can answer costs a backoff, so a biased one delays the repair of the other values.
func TestDamagedValuesAreSelectedUniformly(t *testing.T) {
	// minCount is 15 standard deviations below expectedCount.
	const valueCount, expectedCount, minCount = 3, 1000, 600
	store := &ValueStore{damage: valueDamage{values: map[DamagedValue]uint64{}}}
	if damaged, found := store.FindDamagedValue(); found {
		t.Fatalf("a store without damage returns %+v", damaged)
	}
	for link := range uint64(valueCount) {
		store.damage.values[DamagedValue{EntryLink: link}] = 0
	}
	counts := map[DamagedValue]int{}
	for range valueCount * expectedCount {
		if damaged, found := store.FindDamagedValue(); found {
			counts[damaged]++
		}
	}
	for damaged := range store.damage.values {
		if counts[damaged] < minCount {
			t.Errorf("the value with entry link %d is selected %d times; expected about %d", damaged.EntryLink, counts[damaged], expectedCount)
		}
	}
}
