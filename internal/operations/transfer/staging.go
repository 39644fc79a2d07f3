package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
)

// Names of a staging directory and in it.
const (
	stagingPattern = "tallyrod-export-*.partial"
	lockName       = "lock"
	scratchName    = "scratch"
	outputName     = "output"
)

// maxListedEntries bounds the names in the error about an output directory.
const maxListedEntries = 5

var stagingNamePattern = regexp.MustCompile(`^tallyrod-export-[0-9]+\.partial$`)

// OutputError reports an output path that an export refuses, and what is in the way.
type OutputError struct{ Path, Reason string }

func (e *OutputError) Error() string { return fmt.Sprintf("output path %s %s", e.Path, e.Reason) }

// staging is the directory in which one export builds its output. It is beside the output, or inside it
// if that is an existing directory, which may be a mount point. Its lock shows that the export is running.
type staging struct {
	path, outputPath string
	isInsideOutput   bool
	lock             *flock.Flock
}

// createStaging checks the output path, after it has removed what killed exports left there and beside it.
func createStaging(outputPath string, asLines bool) (_ *staging, err error) {
	s := &staging{outputPath: filepath.Clean(outputPath)}
	parent := filepath.Dir(s.outputPath)
	removeAbandonedStaging(parent)
	removeAbandonedStaging(s.outputPath)
	if s.isInsideOutput, err = checkOutputPath(s.outputPath, asLines); err != nil {
		return nil, err
	} else if s.isInsideOutput {
		parent = s.outputPath
	}
	if err = durable.MakeDirectory(parent, 0o755); err == nil {
		s.path, err = os.MkdirTemp(parent, stagingPattern)
	}
	if err != nil {
		return nil, &OutputError{outputPath, fmt.Sprintf("needs a writable directory %s: %v", parent, unwrapPath(err))}
	}
	// The lock gets its name only once it is held, so that no other export finds it free.
	s.lock = flock.New(s.getPath(lockName + ".new"))
	if err := errors.Join(s.lock.Lock(), os.Rename(s.lock.Path(), s.getPath(lockName))); err != nil {
		return nil, errors.Join(err, s.remove())
	}
	return s, nil
}

func (s *staging) getPath(name string) string { return filepath.Join(s.path, name) }

// checkOutputPath accepts a new path and, for a tree, an empty directory.
func checkOutputPath(path string, asLines bool) (exists bool, err error) {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, syscall.ENOTDIR):
		ancestor := path
		for ; errors.Is(err, syscall.ENOTDIR); _, err = os.Lstat(ancestor) {
			ancestor = filepath.Dir(ancestor)
		}
		return false, &OutputError{path, fmt.Sprintf("is under %s, which is not a directory", ancestor)}
	case err != nil:
		return false, &OutputError{path, fmt.Sprintf("is not accessible: %v", unwrapPath(err))}
	case info.Mode().IsRegular():
		return true, &OutputError{path, fmt.Sprintf("already exists as a file of %d bytes; an export replaces nothing", info.Size())}
	case asLines:
		return true, &OutputError{path, fmt.Sprintf("already exists with mode %s; expected a new file", info.Mode())}
	}
	names, err := listDirectory(path)
	switch {
	case err != nil:
		return true, &OutputError{path, fmt.Sprintf("already exists with mode %s and is no readable directory: %v", info.Mode(), unwrapPath(err))}
	case slices.ContainsFunc(names, stagingNamePattern.MatchString):
		return true, &OutputError{path, "is in use by another export, which stages in " + names[slices.IndexFunc(names, stagingNamePattern.MatchString)]}
	case len(names) > 0:
		return true, &OutputError{path, fmt.Sprintf("is not empty: it has %d entries, among them %q", len(names), names[:min(len(names), maxListedEntries)])}
	}
	return true, nil
}

func listDirectory(path string) (names []string, err error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// removeAbandonedStaging removes the staging directories in parent whose lock is free.
// One that it cannot remove, such as another user's, is no reason to refuse this export.
func removeAbandonedStaging(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if entry.IsDir() && stagingNamePattern.MatchString(entry.Name()) {
			s := &staging{path: filepath.Join(parent, entry.Name())}
			s.lock = flock.New(s.getPath(lockName), flock.SetFlag(os.O_RDWR))
			if isLocked, _ := s.lock.TryLock(); isLocked {
				_ = s.remove()
			}
		}
	}
}

// remove deletes the lock last, so that the next export completes an interrupted removal.
func (s *staging) remove() error {
	return errors.Join(os.RemoveAll(s.getPath(scratchName)), os.RemoveAll(s.getPath(outputName)), s.lock.Close(), os.RemoveAll(s.path))
}

// publish moves the output, which is already durable, to its path.
func (s *staging) publish() error {
	if !s.isInsideOutput {
		if _, err := checkOutputPath(s.outputPath, true); err != nil { // Another process may have created it meanwhile.
			return err
		}
		return errors.Join(os.Rename(s.getPath(outputName), s.outputPath), durable.SyncDirectory(os.Open, filepath.Dir(s.outputPath)))
	}
	names, err := listDirectory(s.getPath(outputName))
	if err != nil {
		return err
	}
	// The metadata moves first, so that an import finds out what an interrupted move has left behind.
	index := slices.Index(names, metadataDirectory)
	names[0], names[index] = names[index], names[0]
	for _, name := range names {
		if err := os.Rename(filepath.Join(s.getPath(outputName), name), filepath.Join(s.outputPath, name)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(os.Open, s.outputPath)
}
