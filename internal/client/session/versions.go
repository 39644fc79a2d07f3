package session

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A response that extends the client's views can still have an older state, which only the aggregators' replay
// would show. So a Core remembers the latest record of each key that it has seen, and rejects a read of an earlier one.

type keyDigest [16]byte

func digestKey(key string) keyDigest {
	hash := protocol.HashKey(key)
	return keyDigest(hash[:])
}

// digestRecord distinguishes the writes that compete for one version.
func digestRecord(record *protocol.Write) uint64 {
	return (binary.BigEndian.Uint64(record.OperationID[:]) ^ binary.BigEndian.Uint64(record.ValueHash[:])) % wire.MaxUint
}

type seenRecord struct {
	version, digest uint64
	// logSize is that of a recent response with the record. It orders the evictions.
	logSize uint64
}

// SeenVersion is the latest record of one key that a response has shown.
type SeenVersion struct {
	key keyDigest
	seenRecord
}

// Code implements wire.Message.
func (v *SeenVersion) Code(c *wire.Codec) {
	c.Fixed(v.key[:])
	c.Uint(&v.version)
	c.Uint(&v.digest)
	c.Uint(&v.logSize)
	c.Bool(new(bool)) // reserved
}

func (d keyDigest) getStoreKey() string { return VersionPrefix + hex.EncodeToString(d[:]) }

// checkVersions compares a verified response with what the client had seen when the call started.
func (c *Call) checkVersions(request *protocol.ReadRequest, response *protocol.ReadResponse) error {
	for index, seen := range c.earlierRecords {
		key, record := request.Queries[index].Key, response.Results[index].State.Record
		if record.GetVersion() < seen.version {
			return fmt.Errorf("key %q has version %d, but the client has seen version %d", key, record.GetVersion(), seen.version)
		}
		if record != nil && record.Version == seen.version && digestRecord(record) != seen.digest {
			return fmt.Errorf("key %q has another write as version %d than the client has seen", key, seen.version)
		}
	}
	return nil
}

// addRecord notes a record of the accepted response. record may be nil.
func (c *Call) addRecord(record *protocol.Write) {
	if record != nil {
		c.versions = append(c.versions, SeenVersion{digestKey(record.Key), seenRecord{version: record.Version, digest: digestRecord(record), logSize: c.checkpoint.Size}})
	}
}

// listSeenRecords returns the latest record for each of queries. After a violation, the records may be from another branch.
func (c *Core) listSeenRecords(queries []protocol.KeyQuery) (records []seenRecord) {
	if c.state.Violation != "" {
		return nil
	}
	for _, query := range queries {
		records = append(records, c.seenRecords[digestKey(query.Key)])
	}
	return records
}

func (c *Core) recordVersions(versions []SeenVersion) {
	for index := range versions {
		next := &versions[index]
		known := c.seenRecords[next.key]
		if next.version > known.version {
			c.seenRecords[next.key] = next.seenRecord
			c.storeMessage(next.key.getStoreKey, next)
		} else if next.version == known.version {
			known.logSize = next.logSize
			c.seenRecords[next.key] = known
		}
	}
	if limit := c.config.Limits.MaxSeenKeys; len(c.seenRecords) > limit {
		c.evictVersions(limit / 2)
	}
}

// ClearAmbiguousVersions returns queries without their known versions on a successor log, because the application may have them from an earlier one.
// A migration can drop a write that is not saved, and the successor then gives its version to another.
func (s *LogStatus) ClearAmbiguousVersions(queries []protocol.KeyQuery) []protocol.KeyQuery {
	if s.Generation == 0 {
		return queries
	}
	queries = slices.Clone(queries)
	for index, query := range queries {
		if query.KnownVersion != protocol.AnyVersion {
			queries[index].KnownVersion = 0
		}
	}
	return queries
}

// evictVersions keeps the keptCount most recent records.
func (c *Core) evictVersions(keptCount int) {
	keys := slices.SortedFunc(maps.Keys(c.seenRecords), func(a, b keyDigest) int {
		return cmp.Or(cmp.Compare(c.seenRecords[b].logSize, c.seenRecords[a].logSize), bytes.Compare(a[:], b[:]))
	})
	for _, key := range keys[keptCount:] {
		delete(c.seenRecords, key)
		c.storeMessage(key.getStoreKey, nil)
	}
}
