package directory

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// ArchiveEntries is the number of entries in an Archive. The first one's index is a multiple of it.
	ArchiveEntries = 1024
	// MaxArchiveBytes bounds an encoded Archive.
	MaxArchiveBytes = ArchiveEntries * (protocol.MaxEntryBytes + MaxInlineValueBytes + 32)
)

// Archive holds consecutive entries with their inline values. Blobs stay in the blob store.
type Archive struct {
	first   uint64
	entries []storedEntry
}

// Code implements wire.Message.
func (a *Archive) Code(c *wire.Codec) {
	c.Version(storageVersion)
	c.Uint(&a.first)
	wire.Slice(c, &a.entries, ArchiveEntries, func(c *wire.Codec, entry *storedEntry) {
		protocol.CodeEntryBytes(c, &entry.encoded)
		entry.value.Code(c)
	})
}

// EncodeArchive returns the archive that starts at index first. Every replica returns the same bytes.
func (s *Store) EncodeArchive(first uint64) ([]byte, error) {
	archive := Archive{first: first}
	err := s.current.Load().scanEntries(first, first+ArchiveEntries, func(_ uint64, entry *storedEntry) error {
		archive.entries = append(archive.entries, *entry)
		return nil
	})
	return wire.Encode(&archive), err
}

// HashArchivedEntries returns the unverified leaf hashes of the archive that starts at index first.
func HashArchivedEntries(first uint64, content []byte) (leaves []protocol.Hash, err error) {
	archive, err := decodeUnverifiedArchive(first, content)
	for _, entry := range archive.entries {
		leaves = append(leaves, protocol.HashLeaf(entry.encoded))
	}
	return leaves, err
}

func decodeUnverifiedArchive(first uint64, content []byte) (archive Archive, err error) {
	if err := wire.Decode(content, &archive); err != nil {
		return Archive{}, err
	}
	if archive.first != first || len(archive.entries) != ArchiveEntries {
		return Archive{}, fmt.Errorf("archive has %d entries from index %d; expected %d from %d", len(archive.entries), archive.first, ArchiveEntries, first)
	}
	return archive, nil
}

// DecodeArchive checks untrusted content against the log's leaf hashes, and its inline values against their entries.
func (s *Store) DecodeArchive(first uint64, content []byte) (Archive, error) {
	archive, err := decodeUnverifiedArchive(first, content)
	if err != nil {
		return Archive{}, err
	}
	for offset := range archive.entries {
		if err := s.checkCopiedEntry(first+uint64(offset), &archive.entries[offset]); err != nil {
			return Archive{}, fmt.Errorf("archived entry %d: %w", first+uint64(offset), err)
		}
	}
	return archive, nil
}

// checkCopiedEntry checks an entry from outside the store against its leaf hash, and its inline value against the entry.
func (s *Store) checkCopiedEntry(index uint64, stored *storedEntry) error {
	expected, err := s.ReadNode(protocol.NodeID{Index: index})
	if err != nil {
		return err
	}
	if actual := protocol.HashLeaf(stored.encoded); actual != expected {
		return fmt.Errorf("leaf hash is %s; expected %s", actual, expected)
	}
	entry, err := decodeEntry(index, stored)
	if err != nil || entry.Write == nil {
		return err
	}
	if value := stored.value; !value.isBlob() {
		return checkValue(entry.Write, value.inline)
	} else if len(value.inline) > api.MaxCertificateBytes || entry.Write.Tombstone {
		return fmt.Errorf("value has length %d and %d inline bytes", value.length, len(value.inline))
	}
	return nil
}

// AnswerArchivedEntries is AnswerEntries for a Start within archive, which DecodeArchive returned.
func (s *Store) AnswerArchivedEntries(archive Archive, request *protocol.EntriesRequest, checkpoint protocol.Checkpoint) (*protocol.EntriesResponse, error) {
	view, err := s.getSignedView(checkpoint)
	if err != nil {
		return nil, err
	}
	return s.buildEntriesPage(view, request, func(begin, end uint64, visit func(uint64, *storedEntry) error) (err error) {
		for index := begin; index < min(end, archive.first+ArchiveEntries) && err == nil; index++ {
			err = visit(index, &archive.entries[index-archive.first])
		}
		if errors.Is(err, errStopScan) {
			return nil
		}
		return err
	})
}
