package client

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"os"

	"go.etcd.io/bbolt"
)

// bbolt has no checksum of its data pages. checksumBucket therefore holds the sum of the checksums of all entries, which
// also shows a lost entry, and the ID of the transaction that stored it, which shows a commit by an earlier release.
var (
	checksumBucket, checksumKey = []byte("checksum"), []byte("state")
	checksumTable               = crc32.MakeTable(crc32.Castagnoli)
)

// computeEntryChecksum returns 0 for an absent value.
func computeEntryChecksum(key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	return uint64(crc32.Update(crc32.Checksum(key, checksumTable), checksumTable, value))
}

// computeChecksum reads every entry. bucket may be nil.
func computeChecksum(bucket *bbolt.Bucket) (sum uint64, err error) {
	if bucket == nil {
		return 0, nil
	}
	var previousKey []byte
	err = bucket.ForEach(func(key, _ []byte) error {
		if bytes.Compare(previousKey, key) >= 0 {
			return newCorruptionError("its keys are out of order")
		}
		// A lookup, unlike the iteration, depends on the keys in the branch pages.
		previousKey, sum = key, sum+computeEntryChecksum(key, getValue(bucket, key))
		return nil
	})
	return sum, err
}

// loadChecksum returns false unless the transaction with transactionID has stored one.
func loadChecksum(transaction *bbolt.Tx, transactionID int) (sum uint64, found bool) {
	if bucket := transaction.Bucket(checksumBucket); bucket != nil {
		if stored := bucket.Get(checksumKey); len(stored) == 16 && binary.BigEndian.Uint64(stored) == uint64(transactionID) {
			return binary.BigEndian.Uint64(stored[8:]), true
		}
	}
	return 0, false
}

func storeChecksum(transaction *bbolt.Tx, sum uint64) error {
	bucket, err := transaction.CreateBucketIfNotExists(checksumBucket)
	if err != nil {
		return err
	}
	return bucket.Put(checksumKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(transaction.ID())), sum))
}

// verifyContent returns ErrStateCorrupt unless the database has the content of its last commit.
func verifyContent(transaction *bbolt.Tx) error {
	if err := verifyMetaPages(transaction.DB()); err != nil {
		return err
	}
	if err := transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
		if bucket == nil || (!bytes.Equal(name, stateBucket) && !bytes.Equal(name, checksumBucket)) {
			return newCorruptionError("its list of buckets is damaged")
		}
		return nil
	}); err != nil {
		return err
	}
	// The first commit has the ID 2, and creates the bucket.
	if transaction.ID() > 1 && transaction.Bucket(stateBucket) == nil {
		return newCorruptionError("its list of buckets is empty")
	}
	sum, err := computeChecksum(transaction.Bucket(stateBucket))
	if expected, found := loadChecksum(transaction, transaction.ID()); err == nil && found && sum != expected {
		return newCorruptionError(fmt.Sprintf("its checksum is %x; expected %x", sum, expected))
	}
	return err
}

// verifyMetaPages checks both, because bbolt silently returns to the previous commit if the latest page is damaged.
// A meta page's fields lie in one sector, so a power loss does not tear them.
func verifyMetaPages(database *bbolt.DB) error {
	const pageHeaderBytes, fieldBytes = 16, 56
	file, err := os.Open(database.Path())
	if err != nil {
		return err
	}
	defer file.Close()
	for page := range 2 {
		var meta [fieldBytes + 8]byte
		if _, err := file.ReadAt(meta[:], int64(page*database.Info().PageSize+pageHeaderBytes)); err != nil {
			return err
		}
		hash := fnv.New64a()
		if _, _ = hash.Write(meta[:fieldBytes]); hash.Sum64() != binary.NativeEndian.Uint64(meta[fieldBytes:]) {
			return newCorruptionError(fmt.Sprintf("meta page %d has a wrong checksum", page))
		}
	}
	return nil
}
