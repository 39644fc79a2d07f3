package recovery

import "testing"

// A replica logs each change of its refusal.
func TestRefusalStaysTheSameWhileTheLogCatchesUp(t *testing.T) {
	c := newLeader(openLog(t, "a"))
	c.requireSize(10)
	first := c.FindRefusal(1)
	c.requireSize(20)
	if second := c.FindRefusal(2); first == RefusalUnchecked || second != first {
		t.Errorf("the refusals are %q and %q; expected one text about the checkpoint", first, second)
	}
}
