package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/mirror"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	exportWorkerCount = 8
	// stagingPath holds the listing until it is verified and written.
	stagingPath = metadataDirectory + "/staging"
)

// ExportOptions configures an export.
type ExportOptions struct {
	// Path is created, or is an empty directory.
	Path string
	// OnFetch receives the number of records that a server has listed.
	OnFetch func(recordCount int64)
	// OnWrite receives the number of keys that are written and their total.
	OnWrite func(writtenCount, keyCount int64)
}

// Export writes one file per live key of a saved state that has every write saved
// before the call. No file is written before the whole state is verified.
func Export(ctx context.Context, remote *mirror.Remote, options ExportOptions) (*Manifest, error) {
	return runExport(options, func(root *os.Root) (*Manifest, error) {
		log := remote.GetFinalState().LatestLog()
		store, err := mirror.OpenStore(filepath.Join(options.Path, stagingPath), protocol.NewLog(log.Descriptor(), nil))
		if err != nil {
			return nil, err
		}
		var manifest *Manifest
		if err = remote.LoadListing(ctx, log, store, options.OnFetch); err == nil {
			manifest, err = writeStore(ctx, root, store, log.ID, options.OnWrite)
		}
		return manifest, errors.Join(err, store.Close(), root.RemoveAll(stagingPath))
	})
}

// ExportMirror is Export for the audited state of a mirror. It needs no network.
func ExportMirror(ctx context.Context, source *mirror.Mirror, options ExportOptions) (*Manifest, error) {
	if source.Store.NeedsInitialState() {
		return nil, fmt.Errorf("the mirror has not loaded generation %d yet", source.Log.Generation)
	}
	return runExport(options, func(root *os.Root) (*Manifest, error) {
		return writeStore(ctx, root, source.Store, source.Log.ID, options.OnWrite)
	})
}

// runExport marks the directory as incomplete, calls write, and adds the manifest once every file is durable.
func runExport(options ExportOptions, write func(*os.Root) (*Manifest, error)) (*Manifest, error) {
	if entries, err := os.ReadDir(options.Path); len(entries) > 0 {
		return nil, fmt.Errorf("output directory %s is not empty: %w", options.Path, fs.ErrExist)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(options.Path, metadataDirectory), 0o755); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(options.Path)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	manifest, err := write(root)
	if err != nil {
		if entries, _ := os.ReadDir(options.Path); len(entries) == 1 {
			_ = root.RemoveAll(metadataDirectory) // so that the command can be repeated
		}
		return nil, err
	}
	content, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	syscall.Sync()
	return manifest, createFile(root, manifestPath, append(content, '\n'))
}

func writeStore(ctx context.Context, root *os.Root, store *directory.Store, log protocol.Hash, onWrite func(int64, int64)) (*Manifest, error) {
	status, paths := store.GetStatus(), newPathTable()
	manifest := &Manifest{FormatVersion: protocol.FormatVersion, Log: log, Head: status.Head, StateRoot: status.StateRoot}
	err := store.VisitRecords(false, func(page *protocol.RecordsResponse) error {
		for index := range page.Records {
			if record := &page.Records[index].Write; !record.Tombstone {
				paths.claimDirectories(record.Key)
				manifest.KeyCount++
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportWorkerCount)
	var writtenCount int64
	err = store.VisitRecords(true, func(page *protocol.RecordsResponse) error {
		files := map[string][]byte{}
		for _, record := range page.Records {
			if record.Write.Tombstone {
				continue
			}
			name := record.Write.Key
			if !paths.claimFile(name) {
				name = path.Join(escapedDirectory, protocol.HashKey(name).String())
				files[name+keyNameSuffix] = []byte(record.Write.Key)
				manifest.EscapedCount++
			}
			files[name] = record.Value
			writtenCount, manifest.ValueBytes = writtenCount+1, manifest.ValueBytes+int64(len(record.Value))
		}
		group.Go(func() error { return createFiles(root, files) })
		if onWrite != nil {
			onWrite(writtenCount, manifest.KeyCount)
		}
		return ctx.Err()
	})
	return manifest, cmp.Or(group.Wait(), err)
}

// createFiles opens each directory once, since a Root resolves a path component by component.
func createFiles(root *os.Root, files map[string][]byte) error {
	names := map[string][]string{}
	for name := range files {
		names[path.Dir(name)] = append(names[path.Dir(name)], name)
	}
	for directoryName, siblings := range names {
		parent, err := root.OpenRoot(directoryName)
		if errors.Is(err, fs.ErrNotExist) {
			if err = root.MkdirAll(directoryName, 0o755); err == nil {
				parent, err = root.OpenRoot(directoryName)
			}
		}
		if err != nil {
			return err
		}
		for _, name := range siblings {
			if err := createFile(parent, path.Base(name), files[name]); err != nil {
				return errors.Join(fmt.Errorf("file %q: %w", name, unwrapPath(err)), parent.Close())
			}
		}
		if err := parent.Close(); err != nil {
			return err
		}
	}
	return nil
}

// createFile never replaces a file.
func createFile(root *os.Root, name string, content []byte) error {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
