// Package inputfile reads the files that users name, within a limit on their size.
package inputfile

import (
	"fmt"
	"io"
	"os"
)

// MaxGenesisBytes is far above the size of a genesis file with the most nodes.
const MaxGenesisBytes = 16 << 20

// Read is os.ReadFile, but stops with an error after maxBytes.
func Read(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(maxBytes)+1))
	if len(content) > maxBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxBytes)
	}
	return content, err
}
