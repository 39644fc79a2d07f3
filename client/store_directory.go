package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
)

const (
	stateFileName = "state.db"
	// lockAttemptTimeout is how often the wait for the file lock checks its context.
	lockAttemptTimeout = 200 * time.Millisecond
	// largeValueBytes is the size from which a value has a nested bucket to itself.
	// bbolt rewrites a whole leaf for any change, so a neighbor's commit would copy the value.
	largeValueBytes = 16 << 10
)

var stateBucket, largeValueKey = []byte("state"), []byte("value")

// DirectoryStore is a Store in one bbolt file that only its owner can read. A
// file lock gives it to one process at a time, and every commit is synced.
type DirectoryStore struct {
	database *bbolt.DB
}

// OpenDirectoryStore opens or creates the store in directory. While another
// process has it open, it waits until ctx ends.
func OpenDirectoryStore(ctx context.Context, directory string) (*DirectoryStore, error) {
	path := filepath.Join(directory, stateFileName)
	// bbolt would not sync the directory entry of a file that it creates.
	if _, err := os.Stat(path); err != nil {
		if err := durable.CreateFile(path, nil, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, fmt.Errorf("state directory %s: %w", directory, err)
		}
	}
	for {
		database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockAttemptTimeout, FreelistType: bbolt.FreelistMapType})
		switch {
		case err == nil:
			return &DirectoryStore{database: database}, nil
		case !errors.Is(err, bbolterrors.ErrTimeout):
			return nil, fmt.Errorf("state file %s: %w", path, err)
		case ctx.Err() != nil:
			return nil, fmt.Errorf("state directory %s is in use by another client: %w", directory, ctx.Err())
		}
	}
}

// Close releases the file and its lock.
func (s *DirectoryStore) Close() error { return s.database.Close() }

// Get implements Store.
func (s *DirectoryStore) Get(key string) (value []byte, err error) {
	err = s.database.View(func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket(stateBucket); bucket != nil {
			value = bytes.Clone(resolveValue(bucket, []byte(key), bucket.Get([]byte(key))))
		}
		return nil
	})
	return value, err
}

// Scan implements Store.
func (s *DirectoryStore) Scan(prefix string, visit func(key string, value []byte) error) error {
	return s.database.View(func(transaction *bbolt.Tx) error {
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
	return s.database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(stateBucket)
		for index := 0; index < len(changes) && err == nil; index++ {
			err = applyChange(bucket, []byte(changes[index].Key), changes[index].Value)
		}
		return err
	})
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
