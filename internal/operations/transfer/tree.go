package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tallyrod/tallyrod/protocol"
)

// maxDirectoryPaths bounds the paths that lead to one directory. Nested links multiply them.
const maxDirectoryPaths = 256

var errSpecialFile = errors.New("not a regular file, a directory or a symbolic link to one inside the tree that forms no cycle; --skip-special-files omits it")

// tree reads files through an os.Root, so no link leads out of it.
type tree struct {
	root   *os.Root
	filter *filter
	// keyFile is nil without SourceOptions.KeyFile.
	keyFile fs.FileInfo
}

// treeFile is a regular file, or a path that has a problem.
type treeFile struct {
	// realPath is path without symbolic links.
	path, realPath string
	info           fs.FileInfo
	problem        error
}

func (s *Source) openTree() error {
	t := &tree{filter: &s.filter}
	realPath, err := filepath.EvalSymlinks(s.options.Path)
	if err == nil && !filepath.IsAbs(realPath) { // Absolute links are compared with it.
		var workingDirectory string
		if workingDirectory, err = filepath.Abs("."); err == nil {
			realPath, err = filepath.EvalSymlinks(workingDirectory + string(filepath.Separator) + realPath)
		}
	}
	if err == nil && s.options.KeyFile != "" {
		t.keyFile, err = os.Stat(s.options.KeyFile)
	}
	if err == nil {
		t.root, err = os.OpenRoot(realPath)
	}
	if err != nil {
		return err
	}
	s.walk, s.close = t.walkPlain, t.root.Close
	if manifest, err := t.readManifest(); err == nil {
		s.ExportedLog, s.ExportedHead, s.OmittedCount = manifest.Log, manifest.Head, manifest.OmittedCount
		s.walk = func(visit func(item) error) (bool, error) { return true, t.walkExport(manifest, visit) }
	} else if !errors.Is(err, errNoExport) {
		return errors.Join(err, t.root.Close())
	}
	return nil
}

// walkPlain visits the files of a tree that is no export.
func (t *tree) walkPlain(visit func(item) error) (isExport bool, err error) {
	return false, t.walkFiles(t.filter.isExcluded, func(file treeFile) error {
		next := t.newItem(file)
		if next.mayBeSecret = !t.filter.isAllowed(file.path); next.mayBeSecret && next.problem == nil {
			next.problem = t.filter.checkFile(file)
		}
		return visit(next)
	})
}

func (t *tree) newItem(file treeFile) item {
	next := item{key: file.path, path: file.path, problem: file.problem, read: func() ([]byte, error) { return readRegularFile(t.root, file.realPath) }}
	if next.problem == nil {
		if next.valueBytes = file.info.Size(); t.keyFile != nil && os.SameFile(file.info, t.keyFile) {
			next.problem = errors.New("it is the private signing key, and every reader could fetch it")
		}
	}
	return next
}

// walkFiles visits the files in lexical order, and follows symbolic links. It enters no excluded directory.
func (t *tree) walkFiles(isExcluded func(path string) bool, visit func(treeFile) error) error {
	pathCounts := map[string]int{}
	var walkDirectory func(directory treeFile, ancestors []string) error
	walkDirectory = func(directory treeFile, ancestors []string) error {
		if pathCounts[directory.realPath]++; pathCounts[directory.realPath] > maxDirectoryPaths {
			return fmt.Errorf("more than %d paths lead to directory %q through symbolic links, among them %q", maxDirectoryPaths, directory.realPath, directory.path)
		}
		entries, err := fs.ReadDir(t.root.FS(), directory.realPath)
		if err != nil {
			return visit(treeFile{path: directory.path, problem: err})
		}
		ancestors = append(ancestors, directory.realPath)
		for index := 0; index < len(entries) && err == nil; index++ {
			switch file := t.resolveEntry(directory, entries[index]); {
			case isExcluded(file.path):
			case file.problem != nil || file.info.Mode().IsRegular():
				err = visit(file)
			case file.info.IsDir() && !slices.Contains(ancestors, file.realPath):
				err = walkDirectory(file, ancestors)
			default:
				err = visit(treeFile{path: file.path, problem: errSpecialFile})
			}
		}
		return err
	}
	return walkDirectory(treeFile{path: ".", realPath: "."}, nil)
}

// resolveEntry describes an entry of directory or, if it is a symbolic link, its target.
func (t *tree) resolveEntry(directory treeFile, entry fs.DirEntry) treeFile {
	file := treeFile{path: path.Join(directory.path, entry.Name()), realPath: path.Join(directory.realPath, entry.Name())}
	if entry.Type()&fs.ModeSymlink == 0 {
		file.info, file.problem = entry.Info()
		return file
	}
	// os.Root refuses every absolute link, so it gets the resolved path, which it refuses if that leaves the tree.
	target, err := filepath.EvalSymlinks(filepath.Join(t.root.Name(), file.realPath))
	if err == nil {
		target, err = filepath.Rel(t.root.Name(), target)
	}
	if err == nil {
		file.realPath = filepath.ToSlash(target)
		file.info, err = t.root.Stat(file.realPath)
	}
	if err != nil {
		return treeFile{path: file.path, problem: errSpecialFile}
	}
	return file
}

// readRegularFile neither blocks nor exceeds the value limit if the file was replaced after it was listed.
func readRegularFile(root *os.Root, name string) ([]byte, error) {
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, errSpecialFile
	}
	var content bytes.Buffer
	content.Grow(int(min(info.Size(), protocol.MaxValueBytes)) + bytes.MinRead)
	if _, err := content.ReadFrom(io.LimitReader(file, protocol.MaxValueBytes+1)); err != nil {
		return nil, err
	}
	if content.Len() > protocol.MaxValueBytes {
		return nil, fmt.Errorf("file exceeds the limit of %d bytes", protocol.MaxValueBytes)
	}
	return content.Bytes(), nil
}
