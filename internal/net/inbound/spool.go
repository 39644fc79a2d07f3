package inbound

import (
	"errors"
	"io"
	"os"
	"sync"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// reservedSpoolFiles is a part of the descriptors that connections always leave to the process.
	reservedSpoolFiles = 512
	// Temporary files take at most a quarter of the disk space that is free beyond spoolReserveBytes.
	spoolReserveBytes, spoolSpaceDivisor = 1 << 30, 4
)

var errSpoolFull = errors.New("the limit of open files or of disk space for unsent responses is reached")

// SpoolOptions lets a server send large responses from files while its memory for unsent responses is half full.
type SpoolOptions struct {
	// Directory takes the temporary files, which have no names.
	Directory string
	// GetFreeBytes returns the available space of its file system.
	GetFreeBytes func() (uint64, error)
}

// ValueFile is an open file that has the bytes of a value.
type ValueFile interface {
	io.ReaderAt
	io.Closer
}

// SharedValue is a part of a response that other responses may have too. They are sent from one file.
type SharedValue struct {
	Bytes []byte
	// Hash must be that of Bytes.
	Hash protocol.Hash
	// Open, if set, saves the copy to a temporary file unless it fails.
	Open func() (ValueFile, error)
}

// spool holds the open files of unsent responses.
type spool struct {
	SpoolOptions
	maxFileCount int

	mutex          sync.Mutex
	sharedFiles    map[protocol.Hash]*spoolFile
	fileCount      int
	temporaryBytes int64
}

// spoolFile is closed with its last reference. The mutex of its spool guards referenceCount.
type spoolFile struct {
	// hash is zero for a file of one response.
	hash           protocol.Hash
	referenceCount int
	// opening sets the remaining fields.
	opening        sync.Once
	file           ValueFile
	err            error
	temporaryBytes int64
}

// newSpool also takes half of the descriptors that a server with maxConnections leaves unused.
func newSpool(options *SpoolOptions, maxConnections int) *spool {
	if options == nil {
		return nil
	}
	return &spool{SpoolOptions: *options, maxFileCount: reservedSpoolFiles + max(0, GetConnectionLimit()-maxConnections)/2, sharedFiles: map[protocol.Hash]*spoolFile{}}
}

func (s *spool) hasFreeDescriptor() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fileCount < s.maxFileCount
}

// acquireFile returns a file with value.Bytes, which the caller must release. A value with a zero Hash is not shared.
func (s *spool) acquireFile(value SharedValue) (*spoolFile, error) {
	acquired := s.addReference(value.Hash)
	if acquired == nil {
		return nil, errSpoolFull
	}
	acquired.opening.Do(func() {
		if value.Open != nil {
			if acquired.file, acquired.err = value.Open(); acquired.err == nil {
				return
			}
		}
		acquired.file, acquired.err = s.writeTemporaryFile(acquired, value.Bytes)
	})
	if acquired.err != nil {
		s.releaseFile(acquired)
		return nil, acquired.err
	}
	return acquired, nil
}

// addReference returns nil if that needs a file beyond maxFileCount.
func (s *spool) addReference(hash protocol.Hash) *spoolFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.sharedFiles[hash]
	if file == nil {
		if s.fileCount == s.maxFileCount {
			return nil
		}
		file = &spoolFile{hash: hash}
		if s.fileCount++; !hash.IsZero() {
			s.sharedFiles[hash] = file
		}
	}
	file.referenceCount++
	return file
}

func (s *spool) releaseFile(released *spoolFile) {
	s.mutex.Lock()
	if released.referenceCount--; released.referenceCount > 0 {
		s.mutex.Unlock()
		return
	}
	delete(s.sharedFiles, released.hash)
	s.fileCount, s.temporaryBytes = s.fileCount-1, s.temporaryBytes-released.temporaryBytes
	if s.mutex.Unlock(); released.err == nil {
		_ = released.file.Close() // Nothing reads it again.
	}
}

// writeTemporaryFile counts its size in owner. It does not sync, so a file that is soon closed never reaches the disk.
func (s *spool) writeTemporaryFile(owner *spoolFile, data []byte) (ValueFile, error) {
	freeBytes, err := s.GetFreeBytes()
	if err != nil {
		return nil, err
	}
	owner.temporaryBytes = int64(len(data))
	s.mutex.Lock()
	s.temporaryBytes += owner.temporaryBytes
	requiredBytes := spoolReserveBytes + (spoolSpaceDivisor-1)*s.temporaryBytes + owner.temporaryBytes
	if s.mutex.Unlock(); freeBytes < uint64(requiredBytes) {
		return nil, errSpoolFull
	}
	file, err := os.CreateTemp(s.Directory, "response-*.tmp")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil { // Windows removes no open file.
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	if _, err := file.Write(data); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
