package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/cpu"
)

// FileName is the name of a history in an output directory.
const FileName = "history.jsonl"

// Recorder is the clock and the destination of a run's events. It is safe for concurrent use.
type Recorder struct {
	origin  time.Time
	history *History
	_       cpu.CacheLinePad // every call of Now reads origin, and every call of Record writes closing
	// closing is held for reading by each Record, so that none runs after Close.
	closing  sync.RWMutex
	isClosed bool

	file        *os.File // nil without history.jsonl
	writerMutex sync.Mutex
	writer      *bufio.Writer
	err         error
}

// NewRecorder starts the clock. If path is not empty, events are also written to that file.
func NewRecorder(path string) (*Recorder, error) {
	recorder := &Recorder{origin: time.Now(), history: new(History)}
	if path != "" {
		file, err := os.Create(path)
		if err != nil {
			return nil, fmt.Errorf("history: %w", err)
		}
		recorder.file, recorder.writer = file, bufio.NewWriterSize(file, 256<<10)
	}
	return recorder, nil
}

// Now reads the history's clock.
func (r *Recorder) Now() Time { return time.Since(r.origin) }

// ConvertTime returns what the history's clock reads at instant.
func (r *Recorder) ConvertTime(instant time.Time) Time { return instant.Sub(r.origin) }

// GetOrigin returns the instant at which the history's clock read 0.
func (r *Recorder) GetOrigin() time.Time { return r.origin }

// ReserveAttestations allocates the memory for count more attestations.
func (r *Recorder) ReserveAttestations(count int) {
	r.history.mutex.Lock()
	defer r.history.mutex.Unlock()
	r.history.Attestations = slices.Grow(r.history.Attestations, count)
}

// Record stores a copy of event. After Close it does nothing.
func (r *Recorder) Record(event Event) {
	r.closing.RLock()
	defer r.closing.RUnlock()
	if r.isClosed {
		return
	}
	event.addTo(r.history, 0)
	if r.file == nil {
		return
	}
	object, err := json.Marshal(event)
	r.writerMutex.Lock()
	defer r.writerMutex.Unlock()
	if r.err = cmp.Or(r.err, err); err == nil {
		// A bufio.Writer keeps its first error, which Close reports.
		_, _ = fmt.Fprintf(r.writer, "{\"type\":\"%s\",%s\n", event.getType(), object[1:])
	}
}

// Close ends the recording and returns the history, which is complete even if
// the file could not be written. It may be called again.
func (r *Recorder) Close() (*History, error) {
	r.closing.Lock()
	defer r.closing.Unlock()
	if !r.isClosed && r.file != nil {
		if err := cmp.Or(r.err, r.writer.Flush(), r.file.Close()); err != nil {
			r.err = fmt.Errorf("history: %w", err)
		}
	}
	r.isClosed = true
	return r.history, r.err
}
