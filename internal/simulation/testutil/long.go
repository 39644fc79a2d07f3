package testutil

import (
	"os"
	"testing"
)

// AreLongTestsEnabled reports whether TALLYROD_LONG_TESTS is set, as in every job of CI.
func AreLongTestsEnabled() bool { return os.Getenv("TALLYROD_LONG_TESTS") != "" }

// RequireLongTests skips a slow test unless [AreLongTestsEnabled].
// One whose name starts with TestLong runs there in a job of its own, without the race detector.
func RequireLongTests(t testing.TB) {
	t.Helper()
	if !AreLongTestsEnabled() {
		t.Skip("TALLYROD_LONG_TESTS is not set")
	}
}
