// Package durable writes files and directories that survive a power loss.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// CreateFile writes a new file, which appears complete or not at all. If path
// exists, the error matches fs.ErrExist. Missing parent directories get mode 0700.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	return writeFile(path, mode, 0o700, writeContent(content), os.Link)
}

// ReplaceFile writes path so that a crash leaves its old or its new content.
// Whoever may read the file may enter the parent directories that it creates.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	return StreamFile(path, mode, writeContent(content))
}

// WriteOutput is ReplaceFile for a path that the user has named. It writes through a link, and into a device or a pipe, instead of replacing it.
func WriteOutput(path string, content []byte, mode fs.FileMode) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, mode)
	}
	return ReplaceFile(path, content, mode)
}

// StreamFile is ReplaceFile for the content that write produces.
func StreamFile(path string, mode fs.FileMode, write func(*os.File) error) error {
	return writeFile(path, mode, mode|(mode&0o444)>>2, write, os.Rename)
}

func writeContent(content []byte) func(*os.File) error {
	return func(file *os.File) error {
		_, err := file.Write(content)
		return err
	}
}

func writeFile(path string, mode, directoryMode fs.FileMode, write func(*os.File) error, publish func(temporaryPath, path string) error) error {
	directory := filepath.Dir(path)
	if err := MakeDirectory(directory, directoryMode); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return errors.Unwrap(err) // the temporary name is of no use to the caller
	}
	return SyncDirectory(os.Open, directory)
}

// MakeDirectory is os.MkdirAll, and also syncs the parent of each directory that it creates.
func MakeDirectory(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode) // it reports a path that is no directory
	}
	if err := MakeDirectory(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(os.Open, parent)
}

type syncCloser interface {
	io.Closer
	Sync() error
}

// SyncDirectory makes the entries of the directory at path durable. open is
// os.Open, or the OpenDir method of a Pebble file system.
func SyncDirectory[Directory syncCloser](open func(path string) (Directory, error), path string) error {
	if runtime.GOOS == "windows" { // directories cannot be synced
		return nil
	}
	directory, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// RewriteRange writes length bytes of file from offset back to it, so that the next sync stores them. After a failed sync,
// also of an earlier process, Linux keeps the unwritten bytes readable but omits them from later syncs.
func RewriteRange(file interface {
	io.ReaderAt
	io.WriterAt
}, offset, length int64) error {
	_, err := io.CopyN(io.NewOffsetWriter(file, offset), io.NewSectionReader(file, offset, length), length)
	return err
}
