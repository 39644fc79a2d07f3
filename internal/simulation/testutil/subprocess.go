package testutil

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// RequireFatalExit repeats the top-level test in a child process, where run must end the process with exit code 1 and expectedText.
func RequireFatalExit(t *testing.T, expectedText string, run func()) {
	t.Helper()
	const childVariable = "TALLYROD_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		defer os.Exit(0) // A failed assertion must not look like the exit.
		run()
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), expectedText) {
		t.Fatalf("the process ended with error %v; expected exit code 1 and %q in:\n%.2000s", err, expectedText, output)
	}
}
