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

func TestOverrunCountsOnlyTheTimeBeyondEachPagesDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor speedMonitor
		for _, page := range []struct {
			entryCount         int
			duration, expected time.Duration
		}{{1, 200 * time.Millisecond, 0}, {10_000, 3 * time.Second, 2 * time.Second}, {10_000, time.Second / 2, 2 * time.Second}, {1, 1200 * time.Millisecond, 3 * time.Second}} {
			finishPage := monitor.startPage(page.entryCount)
			time.Sleep(page.duration)
			during := monitor.getOverrun()
			finishPage()
			time.Sleep(time.Minute) // a wait for the source
			if after := monitor.getOverrun(); during != page.expected || after != page.expected {
				t.Errorf("%+v: the overrun is %s during the page and %s after it", page, during, after)
			}
		}
	})
}
