package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxListBytes admits about 800,000 publishers, or a million keys of 64 bytes.
const maxListBytes = 64 << 20

const byteOrderMark = "\ufeff"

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

// readListText decodes UTF-8, or UTF-16 with a byte-order mark, and ends every line with LF.
func readListText(input io.Reader) (string, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxListBytes+1))
	if err != nil {
		return "", err
	} else if len(content) > maxListBytes {
		return "", fmt.Errorf("file exceeds the limit of %d bytes", maxListBytes)
	}
	// Excel for Mac may end lines with CR.
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), nil
}
