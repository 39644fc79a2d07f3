package testutil

import "testing"

// ExpectFailure marks a known issue, which docs/known-issues.md must list with the test's
// name. err is the result of checking the right behavior, so the test fails once
// the issue is fixed. The setup uses ordinary assertions, which still fail the test.
func ExpectFailure(t testing.TB, err error) {
	t.Helper()
	if err == nil {
		t.Error("the expected failure did not occur: assert the behavior, and remove the known issue from docs/known-issues.md")
		return
	}
	t.Logf("expected failure: %v", err)
}
