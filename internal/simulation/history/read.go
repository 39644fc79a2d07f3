package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxLineBytes   = 1 << 20
	linesPerDecode = 4096
)

// ReadFiles merges the histories of all shards of one run. Their clocks are
// mapped to the first one's through the wall-clock origin in each run event.
func ReadFiles(paths ...string) (*History, error) {
	history := new(History)
	for index, path := range paths {
		if err := history.ReadFile(path); err != nil {
			return nil, fmt.Errorf("history %s: %w", path, err)
		}
		if len(paths) > 1 && len(history.Runs) != index+1 {
			return nil, fmt.Errorf("history %s: the first line is not a run event, so its clock cannot be mapped", path)
		}
	}
	if shardCount := history.GetRun().ShardCount; len(paths) != shardCount {
		return nil, fmt.Errorf("got %d histories of a run that has %d shards; expected one per shard", len(paths), shardCount)
	}
	return history, nil
}

// ReadFile is Read for the file at path.
func (h *History) ReadFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return h.Read(file)
}

// Read adds the events of one history.jsonl, which it decodes on all cores.
func (h *History) Read(reader io.Reader) error {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, 0, maxLineBytes), maxLineBytes)
	clock := uint16(len(h.Runs))
	lineCount, offset, err := h.readFirstEvent(scanner)
	if err != nil {
		return err
	}
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	for hasMore := true; hasMore; {
		var lines []byte
		firstNumber := lineCount + 1
		for range linesPerDecode {
			if hasMore = scanner.Scan(); !hasMore {
				break
			}
			lines, lineCount = append(append(lines, scanner.Bytes()...), '\n'), lineCount+1
		}
		decoders.Go(func() error { return h.addLines(lines, firstNumber, offset, clock) })
	}
	if err := decoders.Wait(); err != nil || scanner.Err() == nil {
		return err
	}
	return fmt.Errorf("line %d: %w", lineCount+1, scanner.Err())
}

// readFirstEvent returns the number of lines that it consumed and the offset of the file's clock.
func (h *History) readFirstEvent(scanner *bufio.Scanner) (lineCount int, offset Time, err error) {
	for scanner.Scan() {
		lineCount++
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		event, err := decodeEvent(line)
		if run, isRun := event.(*Run); isRun && err == nil {
			offset, err = h.alignRun(run)
		}
		if err != nil {
			return 0, 0, fmt.Errorf("line %d: %w", lineCount, err)
		}
		event.addTo(h, offset)
		return lineCount, offset, nil
	}
	return 0, 0, errors.Join(errors.New("file has no event"), scanner.Err())
}

// alignRun checks that run is another shard of the same run, and returns the offset of its clock.
func (h *History) alignRun(run *Run) (Time, error) {
	if err := protocol.CheckFormatVersion(run.FormatVersion); err != nil {
		return 0, err
	}
	if err := run.Ledger.Validate(); err != nil || len(h.Runs) == 0 {
		return 0, err
	}
	first := h.Runs[0]
	switch {
	case run.LedgerID != first.LedgerID || run.ShardCount != first.ShardCount:
		return 0, fmt.Errorf("ledger_id is %s and shards is %d; the first history has %s and %d", run.LedgerID, run.ShardCount, first.LedgerID, first.ShardCount)
	case slices.ContainsFunc(h.Runs, func(other Run) bool { return other.ShardIndex == run.ShardIndex }):
		return 0, fmt.Errorf("shard %d is given twice", run.ShardIndex)
	}
	return Time(run.OriginUnixNanos - first.OriginUnixNanos), nil
}

func (h *History) addLines(lines []byte, firstNumber int, offset Time, clock uint16) error {
	number := firstNumber - 1
	for line := range bytes.Lines(lines) {
		if number++; len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		event, err := decodeEvent(line)
		switch event := event.(type) {
		case *Run:
			err = errors.New("a run event must be the first line")
		case *Operation:
			event.Clock = clock
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		event.addTo(h, offset)
	}
	return nil
}

func decodeEvent(line []byte) (Event, error) {
	var header struct {
		Type string `json:"type"`
	}
	// A Recorder writes the type first, which saves one of two passes over the line.
	rest, hasPrefix := bytes.CutPrefix(line, []byte(`{"type":"`))
	name, _, _ := bytes.Cut(rest, []byte(`"`))
	if header.Type = string(name); !hasPrefix || eventConstructors[header.Type] == nil {
		header.Type = ""
		if err := json.Unmarshal(line, &header); err != nil {
			return nil, err
		}
	}
	newEvent, found := eventConstructors[header.Type]
	if !found {
		return nil, fmt.Errorf("type %q is unknown", header.Type)
	}
	event := newEvent()
	if err := json.Unmarshal(line, event); err != nil {
		return nil, err
	}
	return event, validateEvent(event)
}

func validateEvent(event Event) error {
	switch event := event.(type) {
	case *Operation:
		switch {
		case !slices.Contains(outcomes, event.Outcome):
			return fmt.Errorf("outcome is %q; expected one of %q", event.Outcome, outcomes)
		case !slices.Contains(phases, event.Phase):
			return fmt.Errorf("phase is %q; expected one of %q", event.Phase, phases)
		case event.Returned < event.Invoked:
			return fmt.Errorf("returned_ns %d is before invoked_ns %d", event.Returned, event.Invoked)
		}
	case *WriteStatus:
		if !slices.Contains(writeStates, event.State) {
			return fmt.Errorf("status is %q; expected one of %q", event.State, writeStates)
		}
	case *Verdict:
		if event.Outcome == 0 {
			return fmt.Errorf("verdict of epoch %d has no outcome", event.Epoch)
		}
	case *Run:
		if event.ValidatorCount > protocol.MaxValidators {
			return fmt.Errorf("validators is %d; expected at most %d", event.ValidatorCount, protocol.MaxValidators)
		}
	}
	return nil
}
