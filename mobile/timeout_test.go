package mobile

import (
	"math"
	"testing"
	"time"
)

func TestLargestTimeoutDoesNotOverflow(t *testing.T) {
	if timeout := convertMillis(math.MaxInt64); timeout < 100*365*24*time.Hour {
		t.Fatalf("timeout is %s; expected over 100 years", timeout)
	}
}
