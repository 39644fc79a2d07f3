package directory

import (
	"bufio"
	"fmt"
	"io"
	"os"

	"github.com/tallyrod/tallyrod/protocol"
)

// LoadInitialValues stores the values of the initial state file at path, as far as the file has
// them in the order of a listing. It does nothing once the listing of the initial state is over.
func (v *ValueStore) LoadInitialValues(path string) error {
	if status := v.GetStatus(); path == "" || !status.IsListing || status.FirstIndex > 0 {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("initial_state_file: %w", err)
	}
	defer file.Close()
	if err := v.readInitialValues(bufio.NewReaderSize(file, streamBufferBytes)); err != nil {
		return fmt.Errorf("initial_state_file %s: %w", path, err)
	}
	return v.Sync()
}

func (v *ValueStore) readInitialValues(input io.Reader) error {
	var header initialStateHeader
	err := readMessage(input, &header)
	for isLast := !header.hasValues; err == nil && !isLast && v.GetStatus().IsListing; {
		var page protocol.RecordsResponse
		if err = readMessage(input, &page); err == nil {
			_, err = v.AddListed(page.Records)
		}
		isLast = len(page.Records)+len(page.Registrations) == 0
	}
	return err
}
