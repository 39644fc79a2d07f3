package main

import (
	"bufio"
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestFirstInterruptEndsAReadOfStandardInput(t *testing.T) {
	d := newTestDirectory(t)
	command := d.newCommand("put demo/key")
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		// The write exceeds the pipe's buffer, so it returns only after the command has begun to read.
		_, err = input.Write(make([]byte, 4<<20))
	}
	if err == nil {
		err = command.Process.Signal(os.Interrupt)
	}
	if err != nil {
		t.Fatal(err)
	}
	if code := getExitCode(command.Wait()); code != exitFailure {
		t.Fatalf("exit code is %d, expected %d\n%s", code, exitFailure, &errorOutput)
	}
	d.expectContains(errorOutput.String(), "interrupted")
}

func TestWaitingCommandsReportAStoppedCluster(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	supervisor, _ := d.startDevnet(smallDevnetFlags)
	supervisor.stopWith(syscall.SIGTERM)
	for arguments, expected := range map[string]string{"verdicts --follow": "retrying", "export backup": "waiting for the validators"} {
		command := d.newCommand(arguments)
		stderr, err := command.StderrPipe()
		if err == nil {
			err = command.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		line, _ := bufio.NewReader(stderr).ReadString('\n')
		_ = command.Process.Kill()
		_ = command.Wait()
		d.expectContains(line, expected)
	}
}
