package audit_test

import "testing"

func TestLostSavedValueIsReportedAndSuspendsNoMember(t *testing.T) {
	c := newCluster(t, 0)
	writeKey(c.server, "key", "lost")
	c.finishEpoch(0)
	for _, m := range c.members {
		m.log.valuesSize = c.server.Size() - 1
	}
	c.attestView(writeKey(c.server, "other", "value"), 0, 1, 2)
	c.finishEpoch(1)
	c.requireOutcomes("consistent", "unverified:log_withheld")
	for index, m := range c.members {
		if _, suspension := m.core.Cosign(); suspension != "" {
			t.Errorf("member %d has suspension %q; expected none", index, suspension)
		}
	}
}
