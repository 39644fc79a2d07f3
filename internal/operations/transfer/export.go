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
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	exportWorkerCount = 8
	// stagingPath holds the listing until it is verified and written.
	stagingPath = metadataDirectory + "/staging"
)

// ExportOptions configures an export.
type ExportOptions struct {
	// Path is created. For a tree it may be an empty directory.
	Path string
	// AsLines writes one JSON Lines file instead of a tree.
	AsLines bool
	// OnFetch receives the number of records that a server has listed.
	OnFetch func(recordCount int64)
	// OnWrite receives the number of keys that are written and their total.
	OnWrite func(writtenCount, keyCount int64)
}

// storeVisitor passes a store with a verified state of log to visit. It may use stagingDirectory, which the caller deletes.
type storeVisitor func(stagingDirectory string, visit func(store *directory.Store, log protocol.Hash) error) error

// Export writes the live keys of a saved state that has every write saved
// before the call. Nothing is written before the whole state is verified.
func Export(ctx context.Context, remote *mirror.Remote, options ExportOptions) (*Manifest, error) {
	return runExport(ctx, options, func(stagingDirectory string, visit func(*directory.Store, protocol.Hash) error) error {
		log := remote.GetFinalState().LatestLog()
		store, err := mirror.OpenStore(stagingDirectory, protocol.NewLog(log.Descriptor(), nil))
		if err != nil {
			return err
		}
		if err = remote.LoadListing(ctx, log, store, options.OnFetch); err == nil {
			err = visit(store, log.ID)
		}
		return errors.Join(err, store.Close())
	})
}

// ExportMirror is Export for the audited state of a mirror. It needs no network.
func ExportMirror(ctx context.Context, source *mirror.Mirror, options ExportOptions) (*Manifest, error) {
	if source.Store.NeedsInitialState() {
		return nil, fmt.Errorf("the mirror has not loaded generation %d yet", source.Log.Generation)
	}
	return runExport(ctx, options, func(_ string, visit func(*directory.Store, protocol.Hash) error) error {
		return visit(source.Store, source.Log.ID)
	})
}

func runExport(ctx context.Context, options ExportOptions, visitStore storeVisitor) (*Manifest, error) {
	if options.OnWrite == nil {
		options.OnWrite = func(int64, int64) {}
	}
	if options.AsLines {
		return exportLines(ctx, options, visitStore)
	}
	return exportTree(ctx, options, visitStore)
}

func newManifest(store *directory.Store, log protocol.Hash) *Manifest {
	status := store.GetStatus()
	return &Manifest{FormatVersion: protocol.FormatVersion, Log: log, Head: status.Head, StateRoot: status.StateRoot}
}

// exportTree marks the directory as incomplete, and adds the manifest once every file is durable.
func exportTree(ctx context.Context, options ExportOptions, visitStore storeVisitor) (*Manifest, error) {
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
	var manifest *Manifest
	err = visitStore(filepath.Join(options.Path, stagingPath), func(store *directory.Store, log protocol.Hash) error {
		manifest = newManifest(store, log)
		return writeTree(ctx, root, store, manifest, options.OnWrite)
	})
	if err := errors.Join(err, root.RemoveAll(stagingPath)); err != nil {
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

// writeTree creates the files and counts them in manifest.
func writeTree(ctx context.Context, root *os.Root, store *directory.Store, manifest *Manifest, onWrite func(int64, int64)) error {
	paths := newPathTable()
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
		return err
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
		onWrite(writtenCount, manifest.KeyCount)
		return ctx.Err()
	})
	return cmp.Or(group.Wait(), err)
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
