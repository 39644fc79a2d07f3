package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
)

func TestReportOfManyWritesHasOneLine(t *testing.T) {
	for writeCount, expectedLineCount := range map[int]int{0: 0, maxDescribedWrites: maxDescribedWrites, 4096: 1} {
		command, output := new(cobra.Command), new(strings.Builder)
		command.SetErr(output)
		if printWrites(command, make([]client.WriteStatus, writeCount), "write of %s", "%d writes"); strings.Count(output.String(), "\n") != expectedLineCount {
			t.Errorf("the report of %d writes is %q; expected %d lines", writeCount, output, expectedLineCount)
		}
	}
}
