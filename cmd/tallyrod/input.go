package main

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// openInput opens the file that paths names, or standard input if there is none or it is "-".
// A read of standard input fails when the command is interrupted.
func openInput(command *cobra.Command, paths []string) (io.ReadCloser, error) {
	if len(paths) > 0 && paths[0] != "-" {
		return os.Open(paths[0])
	}
	if term.IsTerminal(int(os.Stdin.Fd())) {
		printProgress(command, "reading standard input; Ctrl-D ends it")
	}
	reader, writer := io.Pipe()
	context.AfterFunc(command.Context(), func() { writer.CloseWithError(context.Canceled) })
	go func() {
		_, err := io.Copy(writer, command.InOrStdin())
		writer.CloseWithError(err)
	}()
	return reader, nil
}
