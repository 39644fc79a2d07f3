package main

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestMain puts this test binary on PATH as "tallyrod", so that tests run real processes without a build.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"tallyrod": func() { os.Exit(runProgram()) }})
}

// TestScripts runs the commands that need no cluster. "exit CODE ARGUMENTS..." runs tallyrod and checks its exit code.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exit": func(script *testscript.TestScript, _ bool, arguments []string) {
				if code := getExitCode(script.Exec("tallyrod", arguments[1:]...)); strconv.Itoa(code) != arguments[0] {
					script.Fatalf("exit code is %d, expected %s", code, arguments[0])
				}
			},
		},
	})
}

func getExitCode(err error) int {
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		return exitError.ExitCode()
	} else if err != nil {
		return -1
	}
	return 0
}
