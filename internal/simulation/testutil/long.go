package testutil

import (
	"os"
	"testing"
)

// RequireLongTests skips a long process test unless TALLYROD_LONG_TESTS is set, as in every job of CI.
// One whose name starts with TestLong runs there in a job of its own, without the race detector.
func RequireLongTests(t testing.TB) {
	t.Helper()
	if os.Getenv("TALLYROD_LONG_TESTS") == "" {
		t.Skip("TALLYROD_LONG_TESTS is not set")
	}
}
