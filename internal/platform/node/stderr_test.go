package node

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestBlockedLogOutputBlocksNoWriter(t *testing.T) {
	reader, pipe := io.Pipe()
	writer := newQueuedWriter(pipe)
	for number := range 2 * maxQueuedLines {
		fmt.Fprintln(writer, number)
	}
	lines, lineCount := bufio.NewScanner(reader), 0
	for lines.Scan() && lines.Text() == fmt.Sprint(lineCount) {
		lineCount++
	}
	if expected := fmt.Sprintf(`"dropped_lines":%d}`, 2*maxQueuedLines-lineCount); lineCount < maxQueuedLines || !strings.HasSuffix(lines.Text(), expected) {
		t.Fatalf("line %d is %q; expected the suffix %s", lineCount, lines.Text(), expected)
	}
}
