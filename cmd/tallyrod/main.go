// Tallyrod audits an untrusted storage provider on a shared ledger. This one
// binary holds every node, the client and the test tools.
//
// Each command has its own file, which calls registerCommand from init.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// Exit codes other than 0.
const (
	exitFailure    = 1
	exitUsage      = 2
	exitNotCovered = 3
)

// errCompletedNotCovered makes the program exit with exitNotCovered.
var errCompletedNotCovered = errors.New("the operation is complete, but its attestation is not covered")

func main() {
	os.Exit(runProgram())
}

// runProgram runs the command that os.Args names and returns the exit code.
// The first SIGINT or SIGTERM cancels the command's context; the second one
// ends the process.
func runProgram() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	hasStarted := false
	command, err := newRootCommand(func() { hasStarted = true }).ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if ctx.Err() != nil {
		fmt.Fprintf(os.Stderr, "%s: interrupted: %v\n", command.CommandPath(), err)
		return exitFailure
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
	if !hasStarted {
		fmt.Fprintf(os.Stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
		return exitUsage
	}
	if errors.Is(err, errCompletedNotCovered) {
		return exitNotCovered
	}
	if _, isUsageError := errors.AsType[usageError](err); isUsageError {
		return exitUsage
	}
	return exitFailure
}

// usageError is an error in the arguments or in a configuration file.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// markUsageError makes the program exit with code 2 for err. It returns nil
// if err is nil.
func markUsageError(err error) error {
	if err == nil {
		return nil
	}
	return usageError{err}
}

// newUsageError formats an error that makes the program exit with code 2.
func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}
