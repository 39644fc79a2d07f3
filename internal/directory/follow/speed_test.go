package follow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAPageBelowTheMinimumRateIsSlow(t *testing.T) {
	for _, test := range []struct {
		entryCount int
		duration   time.Duration
		expected   bool
	}{{1, 150 * time.Millisecond, false}, {1, 250 * time.Millisecond, true}, {8192, 800 * time.Millisecond, false}, {8192, time.Second, true}} {
		synctest.Test(t, func(t *testing.T) {
			var monitor speedMonitor
			finishPage := monitor.startPage(test.entryCount)
			time.Sleep(test.duration)
			during := monitor.isSlow()
			finishPage()
			after := monitor.isSlow()
			time.Sleep(test.duration)
			if later := monitor.isSlow(); during != test.expected || after != test.expected || later {
				t.Errorf("%+v: isSlow is %t during the page, %t after it and %t later", test, during, after, later)
			}
		})
	}
}
