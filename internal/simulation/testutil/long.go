package testutil

import (
	"os"
	"strings"
	"testing"
)

// RequireLongTests skips a long process test unless TALLYROD_LONG_TESTS is set.
// CI sets it and selects these tests by the prefix of their names.
func RequireLongTests(t testing.TB) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), "TestLong") {
		t.Fatalf("the name %s lacks the prefix TestLong, so CI would not run the test", t.Name())
	}
	if os.Getenv("TALLYROD_LONG_TESTS") == "" {
		t.Skip("TALLYROD_LONG_TESTS is not set")
	}
}
