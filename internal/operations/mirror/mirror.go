// Package mirror keeps the directory owner's own verified copy of a log, with its values.
//
// A [Mirror] has two parts. Its store is the state at the last consistent verdict,
// replayed entry by entry. Its pending pages are every later entry that a server
// has signed, fetched at once from a server or an aggregator.
// Its archive keeps the entries of all logs for [Mirror.ReadHistory].
package mirror

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// Defaults of Options.
const (
	DefaultRetainedEntries = 1_000_000
	DefaultMaxPendingBytes = 16 << 30
)

const (
	// currentFileName names the latest log whose records the mirror has.
	currentFileName      = "current.json"
	generationPrefix     = "generation-"
	storeDirectoryName   = "audited"
	pendingDirectoryName = "pending"
	// storeCacheBytes is small because a mirror answers no reads.
	storeCacheBytes = 1 << 20
)

// Options configures a Mirror.
type Options struct {
	Path string
	// RetainedEntries is how many audited entries are kept, with their superseded values.
	RetainedEntries uint64
	// MaxPendingBytes bounds the pending pages. At the bound the mirror fetches no more.
	MaxPendingBytes int64
	Logger          *slog.Logger
	// TrustsProvider lets LoadRecords take a state that no aggregator has verified. It is off by default because the provider
	// could then undo saved writes; turn it on if every aggregator is lost (journal/bug-listing-beyond-saved-head.md).
	TrustsProvider bool
	// OmitsHistory archives no entries. It is off by default because no other copy outlasts the retention; turn it on
	// if the disk cannot grow with each write (journal/history-and-watch.md).
	OmitsHistory bool
	// Monitor, if set, receives the status of Run.
	Monitor *Monitor
}

// Mirror is the copy of one log. It is not safe for concurrent use, and one process has it open at a time.
type Mirror struct {
	Log *protocol.Log
	// logCopy is primary, unless a migration has replaced it with recovery.
	*logCopy
	primary, recovery *logCopy
	// fetchedValues has those of AddValues. It, archive and recovery are nil until they are needed.
	fetchedValues *kvstore.Store
	archive       *archive

	options Options
	// mutex guards logCopy, except for its Store, while the mirror follows the log.
	mutex sync.Mutex
}

type logCopy struct {
	// Store is the audited state. Callers only read it.
	Store   *directory.Store
	path    string
	pending *pendingLog
	// savedSize is the size up to which the entries are known to be those of the saved log.
	savedSize uint64
}

func openCopy(path string, options directory.Options) (_ *logCopy, err error) {
	c := &logCopy{path: path}
	options.Path = filepath.Join(path, storeDirectoryName)
	if c.Store, err = directory.Open(options); err != nil {
		return nil, fmt.Errorf("it is in use by a running 'tallyrod mirror', or damaged: %w", err)
	}
	if err := c.openPending(); err != nil {
		return nil, errors.Join(err, c.Store.Close())
	}
	return c, nil
}

// openPending follows each replacement of the store's content.
func (c *logCopy) openPending() error {
	pending, err := openPendingLog(filepath.Join(c.path, pendingDirectoryName), c.Store.GetStatus().Head)
	if err != nil {
		return err
	}
	c.pending = pending
	return c.restoreSavedSize()
}

type currentFile struct {
	FormatVersion uint64                 `json:"format_version"`
	Descriptor    protocol.LogDescriptor `json:"descriptor"`
}

// OpenStore opens or creates a store with values at path.
func OpenStore(path string, log *protocol.Log) (*directory.Store, error) {
	return directory.Open(directory.Options{Path: path, Log: log, CacheBytes: storeCacheBytes})
}

func getLogPath(path string, log *protocol.Log) string {
	return filepath.Join(path, fmt.Sprintf("%s%d-%.16s", generationPrefix, log.Generation, log.ID))
}

// ReadDescriptor returns the log that the mirror at path last loaded.
func ReadDescriptor(path string) (protocol.LogDescriptor, error) {
	var current currentFile
	content, err := os.ReadFile(filepath.Join(path, currentFileName))
	if err == nil {
		err = protocol.DecodeVersionedJSON(content, &current)
	}
	if err != nil {
		return current.Descriptor, fmt.Errorf("mirror directory %s: %w", path, err)
	}
	return current.Descriptor, nil
}

// Open opens or creates the copy of a registered log.
func Open(options Options, descriptor protocol.LogDescriptor) (*Mirror, error) {
	options.RetainedEntries = cmp.Or(options.RetainedEntries, DefaultRetainedEntries)
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, DefaultMaxPendingBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	m := &Mirror{Log: protocol.NewLog(descriptor, nil), options: options}
	previous, err := ReadDescriptor(options.Path)
	if err == nil && protocol.NewLog(previous, nil).DirectoryID != m.Log.DirectoryID {
		return nil, fmt.Errorf("mirror directory %s holds directory %q of owner %s; expected %q of owner %s",
			options.Path, previous.Directory, previous.Owner, descriptor.Directory, descriptor.Owner)
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if m.primary, err = openCopy(getLogPath(options.Path, m.Log), directory.Options{Log: m.Log, CacheBytes: storeCacheBytes}); err != nil {
		return nil, fmt.Errorf("mirror directory %s: %w", options.Path, err)
	}
	// An export uses the predecessor's copy until this one has its records.
	if m.logCopy = m.primary; previous != descriptor && (previous == protocol.LogDescriptor{} || !m.Store.NeedsInitialState()) {
		err = m.writeCurrentFile()
	}
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

func (m *Mirror) writeCurrentFile() error {
	content, err := json.Marshal(currentFile{protocol.FormatVersion, m.Log.LogDescriptor})
	if err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(m.options.Path, currentFileName), content, 0o600)
}

// Close releases the mirror.
func (m *Mirror) Close() (err error) {
	if m.recovery != nil {
		err = m.recovery.Store.Close()
	}
	if m.fetchedValues != nil {
		err = errors.Join(err, m.fetchedValues.Close())
	}
	if m.archive != nil {
		err = errors.Join(err, m.archive.store.Close())
	}
	m.recovery, m.fetchedValues, m.archive = nil, nil, nil
	return errors.Join(err, m.primary.Store.Close())
}

// deletePredecessors deletes the copies of earlier generations.
func (m *Mirror) deletePredecessors() error {
	entries, err := os.ReadDir(m.options.Path)
	for _, entry := range entries {
		var generation uint64
		if _, scanErr := fmt.Sscanf(entry.Name(), generationPrefix+"%d-", &generation); scanErr == nil && generation < m.Log.Generation {
			err = errors.Join(err, os.RemoveAll(filepath.Join(m.options.Path, entry.Name())))
		}
	}
	return err
}

// GetHead returns the end of the pending entries.
func (c *logCopy) GetHead() protocol.TreeHead {
	if count := len(c.pending.chain); count > 0 {
		return c.pending.chain[count-1].end
	}
	return c.Store.GetStatus().Head
}

// VisitPending visits the pending entries from index start up to end, in order. They have their values.
func (m *Mirror) VisitPending(start, end uint64, visit func(*follow.Page) error) error {
	return m.pending.visitRange(max(start, m.Store.Size()), end, visit)
}

// VisitValues visits the value of every pending write, on any branch of the log.
func (m *Mirror) VisitValues(visit func(hash protocol.Hash, value []byte) error) error {
	files := slices.Concat(m.pending.chain, m.pending.orphans)
	if m.logCopy != m.primary {
		files = slices.Concat(files, m.primary.pending.chain, m.primary.pending.orphans)
	}
	for _, file := range files {
		page, err := file.read()
		if err != nil {
			return err
		}
		for offset, write := range follow.DecodeWrites(page.Entries) {
			if write == nil || write.Tombstone {
				continue
			}
			if err := visit(write.ValueHash, page.Values[offset]); err != nil {
				return err
			}
		}
	}
	return nil
}
