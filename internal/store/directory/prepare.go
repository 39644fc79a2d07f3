package directory

import (
	"github.com/tallyrod/tallyrod/internal/platform/parallel"
	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
)

// writesPerWorker is the least number of writes whose preparation pays for a goroutine.
const writesPerWorker = 48

// preparedWrite is the work on a write that does not depend on the other writes of its batch.
type preparedWrite struct {
	// leaf is the key's leaf before the batch; only KeyHash is set for a new key.
	leaf       trie.Leaf
	recordHash protocol.Hash
	// valueErr is the result of checkValue.
	valueErr error
	// reference, if set, stands for the value.
	reference *valueref.Reference
	// substitute, if it is a blob, is stored in place of the value.
	substitute storedValue
	// isAuthorized is true if, before the batch, the write passes the transition rule apart from its version and predecessor.
	isAuthorized bool
}

// prepareWrites prepares the writes that getWrite returns for the positions below count, on
// several cores for a long list. getWrite returns a nil write for a position that has none.
func (a *appender) prepareWrites(count int, checksValues bool, getWrite func(position int) (write *protocol.Write, value []byte)) []preparedWrite {
	prepared, keyHashes := make([]preparedWrite, count), make([]protocol.Hash, count)
	parallel.ForEachRange(count, writesPerWorker, func(begin, end int) {
		for position := begin; position < end; position++ {
			if write, value := getWrite(position); write != nil {
				keyHashes[position], prepared[position].recordHash = protocol.HashKey(write.Key), write.Hash()
				registration := a.current.registry.current[getPublisherName(write.Key)]
				prepared[position].isAuthorized = a.log.CheckAuthorization(write, registration) == nil
				if checksValues {
					prepared[position].valueErr = checkValue(write, value)
				}
			}
		}
		a.current.prefetch(keyHashes[begin:end], count < 2*writesPerWorker) // Other cores hash the paths of a long list.
		for position := begin; position < end; position++ {
			prepared[position].leaf.KeyHash = keyHashes[position]
			if leaf := a.current.trie.Find(&keyHashes[position]); leaf != nil {
				prepared[position].leaf = *leaf
			}
		}
	})
	return prepared
}
