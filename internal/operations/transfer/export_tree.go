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

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
)

const exportWorkerCount = 8

// exportTree durably creates the directory at outputPath.
func exportTree(ctx context.Context, outputPath string, state State, onWrite func(int64, int64)) (*Manifest, error) {
	if err := os.MkdirAll(filepath.Join(outputPath, metadataDirectory), 0o755); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(outputPath)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	manifest, paths := state.newManifest(), newPathTable()
	err = createLinesFile(filepath.Join(outputPath, recordsPath), func(writeLine func(*line) error) error {
		return state.visitEachRecord(ctx, false, func(next *protocol.WriteWithValue) error {
			if manifest.addRecord(next.Write.Key, newRecord(&next.Write)); !next.Write.Tombstone {
				paths.claimDirectories(next.Write.Key)
			}
			return writeLine(newRecordLine(&next.Write))
		})
	})
	if err == nil {
		err = writeValues(ctx, root, state, paths, manifest, onWrite)
	}
	if err != nil {
		return nil, err
	}
	content, err := json.Marshal(manifest)
	if err == nil {
		err = createFile(root, manifestPath, append(content, '\n'))
	}
	if err != nil {
		return nil, err
	}
	return manifest, fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return durable.SyncDirectory(root.Open, name)
	})
}

// writeValues creates the file of each live key, and completes the totals of manifest.
func writeValues(ctx context.Context, root *os.Root, state State, paths pathTable, manifest *Manifest, onWrite func(int64, int64)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportWorkerCount)
	var writtenCount int64
	err := state.VisitRecords(true, func(page *protocol.RecordsResponse) error {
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

// syncFile is a variable so that a test can inject a failure. Only the sync of a file reports that its write-back has failed.
var syncFile = (*os.File).Sync

// createFile never replaces a file.
func createFile(root *os.Root, name string, content []byte) error {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, syncFile(file), file.Close())
}
