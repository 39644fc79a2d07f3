package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/tallyrod/tallyrod/protocol"
)

var errSpecialFile = errors.New("not a regular file or a relative symbolic link to one inside the tree; --skip-special-files omits it")

// tree reads files through an os.Root, so no link leads out of it.
type tree struct {
	root *os.Root
	// keyFile is nil without SourceOptions.KeyFile.
	keyFile fs.FileInfo
}

func (s *Source) openTree() (err error) {
	var t tree
	if s.options.KeyFile != "" {
		if t.keyFile, err = os.Stat(s.options.KeyFile); err != nil {
			return err
		}
	}
	if t.root, err = os.OpenRoot(s.options.Path); err != nil {
		return err
	}
	if err := checkManifest(t.root); err != nil {
		return errors.Join(err, t.root.Close())
	}
	s.walk, s.close = t.walk, t.root.Close
	return nil
}

func (t *tree) walk(visit func(item) error) error {
	return fs.WalkDir(t.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return visit(item{path: name, problem: err})
		case entry.IsDir(), name == manifestPath, isEscaped(name) && strings.HasSuffix(name, keyNameSuffix):
			return nil
		}
		next := item{key: name, path: name, readValue: func() ([]byte, error) { return readRegularFile(t.root, name) }}
		if next.valueBytes, next.problem = t.checkFile(name, entry); next.problem == nil && isEscaped(name) {
			var key []byte
			key, next.problem = readRegularFile(t.root, name+keyNameSuffix)
			next.key = string(key)
		}
		return visit(next)
	})
}

func isEscaped(name string) bool { return path.Dir(name) == escapedDirectory }

// checkFile returns the size of a file that may be imported.
func (t *tree) checkFile(name string, entry fs.DirEntry) (int64, error) {
	info, err := entry.Info()
	if err != nil {
		return 0, err
	}
	if info.Mode()&fs.ModeSymlink != 0 {
		if info, err = t.root.Stat(name); err != nil {
			return 0, errSpecialFile
		}
	}
	if !info.Mode().IsRegular() {
		return 0, errSpecialFile
	}
	if t.keyFile != nil && os.SameFile(info, t.keyFile) {
		return 0, errors.New("it is the private signing key, and every reader could fetch it")
	}
	return info.Size(), nil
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
