package directory

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// An initial state file is a sequence of messages, each after its 4-byte length:
// an initialStateHeader, pages of records, and an empty page.
const initialStateMagic = "tallyrod initial state"

type initialStateHeader struct {
	magic     string
	hasValues bool
}

// Code implements wire.Message.
func (h *initialStateHeader) Code(c *wire.Codec) {
	if c.String(&h.magic, len(initialStateMagic)); h.magic != initialStateMagic {
		c.Failf("it is not an initial state file")
	}
	c.Version(protocol.FormatVersion)
	c.Bool(&h.hasValues)
}

// InitialStateWriter writes the file from which the nodes of a successor log load its first records.
type InitialStateWriter struct {
	output    *bufio.Writer
	hasValues bool
}

// NewInitialStateWriter starts a file. Aggregators fetch the values that it lacks.
func NewInitialStateWriter(output io.Writer, hasValues bool) *InitialStateWriter {
	w := &InitialStateWriter{bufio.NewWriterSize(output, streamBufferBytes), hasValues}
	_ = w.writeMessage(&initialStateHeader{initialStateMagic, hasValues}) // a bufio.Writer repeats its first error
	return w
}

func (w *InitialStateWriter) writeMessage(message wire.Message) error {
	encoded := wire.Encode(message)
	_, _ = w.output.Write(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))))
	_, err := w.output.Write(encoded)
	return err
}

// WritePage appends a page that fits in one message. A registration may be on any page.
func (w *InitialStateWriter) WritePage(page protocol.RecordsResponse) error {
	if len(page.Records)+len(page.Registrations) == 0 {
		return nil
	}
	if records := page.Records; !w.hasValues {
		page.Records = make([]protocol.WriteWithValue, len(records))
		for index := range records {
			page.Records[index].Write = records[index].Write
		}
	}
	return w.writeMessage(&page)
}

// Finish ends and flushes the file.
func (w *InitialStateWriter) Finish() error {
	return errors.Join(w.writeMessage(new(protocol.RecordsResponse)), w.output.Flush())
}

// LoadInitialState loads the file at path if path is set and the store NeedsInitialState.
// The records must hash to the descriptor's InitialStateRoot.
func (s *Store) LoadInitialState(path string) error {
	if path == "" || !s.NeedsInitialState() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("initial_state_file: %w", err)
	}
	defer file.Close()
	if err := s.readInitialState(bufio.NewReaderSize(file, streamBufferBytes)); err != nil {
		return fmt.Errorf("initial_state_file %s: %w", path, err)
	}
	return nil
}

func (s *Store) readInitialState(input io.Reader) error {
	var header initialStateHeader
	if err := readMessage(input, &header); err != nil {
		return err
	}
	if !header.hasValues && !s.options.MayLackValues {
		return errors.New("it has no values, so it suits only an aggregator")
	}
	loader, err := s.NewLoader()
	if err != nil {
		return err
	}
	defer loader.Close()
	for {
		var page protocol.RecordsResponse
		if err := readMessage(input, &page); err != nil {
			return err
		}
		if len(page.Records)+len(page.Registrations) == 0 {
			return loader.FinishInitialState(nil)
		}
		if err := loader.AddRecords(&page); err != nil {
			return err
		}
	}
}

func readMessage(input io.Reader, message wire.Message) error {
	var length uint32
	if err := binary.Read(input, binary.BigEndian, &length); err != nil {
		return fmt.Errorf("it is truncated or unreadable: %w", err)
	}
	if length > protocol.MaxMessageBytes {
		return fmt.Errorf("it is damaged or not an initial state file: a message has %d bytes; the limit is %d", length, protocol.MaxMessageBytes)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(input, encoded); err != nil {
		return fmt.Errorf("it is truncated or unreadable: %w", err)
	}
	return wire.Decode(encoded, message)
}
