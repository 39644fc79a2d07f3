package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	stateFileName = "state.db"
	// lockRetryInterval is the delay between attempts to lock the store, and the timeout of bbolt's own attempt.
	lockRetryInterval = 50 * time.Millisecond
	// largeValueBytes is the size from which a value has a nested bucket to itself.
	// bbolt rewrites a whole leaf for any change, so a neighbor's commit would copy the value.
	largeValueBytes = 16 << 10
)

var stateBucket, largeValueKey = []byte("state"), []byte("value")

// DirectoryStore is a Store in one bbolt file that only its owner can read. A
// file lock gives it to one client at a time, and every commit is synced.
type DirectoryStore struct {
	path string
	// lock belongs to its descriptor. On Android, bbolt's own lock belongs to the process, so it admits a second open.
	lock     *flock.Flock
	database *bbolt.DB
}

// OpenDirectoryStore opens or creates the store in directory. While this or another process has
// it open, it waits until ctx ends. It fails with ErrStateCorrupt if the file is damaged.
func OpenDirectoryStore(ctx context.Context, directory string) (*DirectoryStore, error) {
	if err := durable.MakeDirectory(directory, 0o700); err != nil {
		return nil, fmt.Errorf("state directory %s: %w", directory, err)
	}
	path := filepath.Join(directory, stateFileName)
	s := &DirectoryStore{path: path, lock: flock.New(path + ".lock")}
	for {
		switch err := s.tryOpen(); {
		case err == nil:
			return s, nil
		case !errors.Is(err, bbolterrors.ErrTimeout):
			return nil, err
		case wait.Sleep(ctx, lockRetryInterval) != nil:
			return nil, fmt.Errorf("state directory %s is in use by another client: %w", directory, ctx.Err())
		}
	}
}

// tryOpen fails with bbolt's ErrTimeout if the store is in use. A client of an earlier release holds only bbolt's lock.
func (s *DirectoryStore) tryOpen() error {
	if isLocked, err := s.lock.TryLock(); !isLocked {
		return cmp.Or(err, bbolterrors.ErrTimeout)
	}
	err := s.guardAccess(s.createIfAbsent)
	if err == nil {
		err = s.guardAccess(s.openDatabase)
	}
	if err != nil {
		_ = s.lock.Close() // The caller needs the cause of the failure.
	}
	return err
}

// createIfAbsent renames an initialized database into place, so an empty state file is always a truncated one.
func (s *DirectoryStore) createIfAbsent() error {
	if _, err := os.Stat(s.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.StreamFile(s.path, 0o600, func(file *os.File) error {
		database, err := bbolt.Open(file.Name(), 0o600, nil)
		if err != nil {
			return err
		}
		return database.Close()
	})
}

// openDatabase checks the file read-only first: a panic in bbolt.Open leaks the
// file lock, and a leaked shared lock lets the next attempt report the same damage.
func (s *DirectoryStore) openDatabase() error {
	err := s.checkSize(1)
	// In a truncated file, the freelist may lie outside the mapping.
	for _, loadsFreelist := range []bool{false, true} {
		if err == nil {
			err = s.checkReadOnly(loadsFreelist)
		}
	}
	if err == nil {
		s.database, err = bbolt.Open(s.path, 0o600, &bbolt.Options{Timeout: lockRetryInterval, FreelistType: bbolt.FreelistMapType})
	}
	return err
}

func (s *DirectoryStore) checkReadOnly(loadsFreelist bool) error {
	reader, err := bbolt.Open(s.path, 0o600, &bbolt.Options{Timeout: lockRetryInterval, ReadOnly: true, PreLoadFreelist: loadsFreelist})
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || errors.Is(err, bbolterrors.ErrTimeout) {
		return err
	} else if err != nil {
		return newCorruptionError(err)
	}
	defer reader.Close()
	return reader.View(func(transaction *bbolt.Tx) error {
		if err := s.checkSize(transaction.Size()); err != nil || !loadsFreelist {
			return err
		}
		return verifyContent(transaction)
	})
}

func (s *DirectoryStore) checkSize(minBytes int64) error {
	info, err := os.Stat(s.path)
	if err == nil && info.Size() < minBytes {
		return newCorruptionError(fmt.Sprintf("the file is truncated to %d bytes", info.Size()))
	}
	return err
}

// guardAccess names the file in the error of access. bbolt panics on a damaged page, and
// faults on a mapped page beyond the end of the file; both become ErrStateCorrupt.
func (s *DirectoryStore) guardAccess(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = newCorruptionError("the file is truncated, or a page is unreadable")
		default:
			err = newCorruptionError(cause)
		}
		err = addStorePath(s, err)
	}()
	return access()
}

// addStorePath makes err, which may be nil, name the file of store if it has one.
func addStorePath(store Store, err error) error {
	directoryStore, hasFile := store.(*DirectoryStore)
	if _, hasPath := errors.AsType[*fs.PathError](err); err == nil || hasPath || !hasFile {
		return err
	}
	return &fs.PathError{Op: "state file", Path: directoryStore.path, Err: err}
}

func (s *DirectoryStore) runTransaction(run func(func(*bbolt.Tx) error) error, body func(*bbolt.Tx) error) error {
	return s.guardAccess(func() error { return run(body) })
}

// Close releases the file and its lock.
func (s *DirectoryStore) Close() error { return errors.Join(s.database.Close(), s.lock.Close()) }

// Get implements Store.
func (s *DirectoryStore) Get(key string) (value []byte, err error) {
	err = s.runTransaction(s.database.View, func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket(stateBucket); bucket != nil {
			value = bytes.Clone(getValue(bucket, []byte(key)))
		}
		return nil
	})
	return value, err
}

// Scan implements Store.
func (s *DirectoryStore) Scan(prefix string, visit func(key string, value []byte) error) error {
	return s.runTransaction(s.database.View, func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(stateBucket)
		if bucket == nil {
			return nil
		}
		cursor, start := bucket.Cursor(), []byte(prefix)
		for key, value := cursor.Seek(start); key != nil && bytes.HasPrefix(key, start); key, value = cursor.Next() {
			if err := visit(string(key), resolveValue(bucket, key, value)); err != nil {
				return err
			}
		}
		return nil
	})
}

// Commit implements Store.
func (s *DirectoryStore) Commit(changes []Change) error {
	return s.runTransaction(s.database.Update, func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(stateBucket)
		sum, hasChecksum := loadChecksum(transaction, transaction.ID()-1)
		if err == nil && !hasChecksum {
			sum, err = computeChecksum(bucket)
		}
		for index := 0; index < len(changes) && err == nil; index++ {
			key, value := []byte(changes[index].Key), changes[index].Value
			sum += computeEntryChecksum(key, value) - computeEntryChecksum(key, getValue(bucket, key))
			err = applyChange(bucket, key, value)
		}
		if err != nil {
			return err
		}
		return storeChecksum(transaction, sum)
	})
}

func getValue(bucket *bbolt.Bucket, key []byte) []byte {
	return resolveValue(bucket, key, bucket.Get(key))
}

// resolveValue returns the value of key, for which bbolt gave inline: nil for an absent key or a nested bucket.
func resolveValue(bucket *bbolt.Bucket, key, inline []byte) []byte {
	if inline == nil {
		if nested := bucket.Bucket(key); nested != nil {
			return nested.Get(largeValueKey)
		}
	}
	return inline
}

func applyChange(bucket *bbolt.Bucket, key, value []byte) (err error) {
	isLarge := len(value) >= largeValueBytes
	if value == nil || isLarge {
		err = bucket.Delete(key)
	} else {
		err = bucket.Put(key, value)
	}
	if errors.Is(err, bbolterrors.ErrIncompatibleValue) { // the previous value is large
		if err = bucket.DeleteBucket(key); err == nil {
			return applyChange(bucket, key, value)
		}
	}
	if err != nil || !isLarge {
		return err
	}
	nested, err := bucket.CreateBucket(key)
	if err != nil {
		return err
	}
	return nested.Put(largeValueKey, value)
}
