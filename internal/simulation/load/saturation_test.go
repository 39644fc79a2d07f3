package load

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyLongSchedulingDelaysCauseAWarning(t *testing.T) {
	var probe saturationProbe
	for _, step := range []struct {
		delay      time.Duration
		count      int
		expectedIn string
	}{
		{maxSchedulingDelay, 100, ""},
		{200 * time.Millisecond, 10, "for 2.0 s"},
		{200 * time.Millisecond, 1, ""},
	} {
		for range step.count {
			probe.recordDelay(step.delay)
		}
		if warning := probe.takeWarning(progressInterval); !strings.Contains(warning, step.expectedIn) || (warning == "") != (step.expectedIn == "") {
			t.Errorf("the warning after %d delays of %s is %q; expected %q in it", step.count, step.delay, warning, step.expectedIn)
		}
	}
}
