package objectstore

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func formatArchiveName(first uint64) string { return fmt.Sprintf("entries/%020d", first) }

// makeArchiveObject returns the object with the entry at index. Its check sets *decoded.
func makeArchiveObject(ctx context.Context, store *directory.Store, index uint64, decoded *directory.Archive) object {
	first := index - index%directory.ArchiveEntries
	return object{name: formatArchiveName(first), maxBytes: directory.MaxArchiveBytes, check: func(content []byte) error {
		return store.RetryWithHashes(ctx, func() (err error) {
			*decoded, err = store.DecodeArchive(first, content)
			return err
		})
	}}
}

// ArchiveEntries uploads the whole archives between the store's first entry and
// end. It returns the index below which the store may be pruned, also after an error.
func (b *Bucket) ArchiveEntries(ctx context.Context, store *directory.Store, end uint64) (prunableIndex uint64, err error) {
	const stride = directory.ArchiveEntries
	prunableIndex = store.GetStatus().FirstIndex
	// If the store was pruned without a bucket, its first archive is incomplete and is skipped.
	for next := (prunableIndex + stride - 1) / stride * stride; next+stride <= end; prunableIndex = next {
		var uploads errgroup.Group
		for count := 0; count < maxConcurrentUploads && next+stride <= end; count, next = count+1, next+stride {
			first := next
			uploads.Go(func() error {
				if _, err := store.ReadEncodedEntries(first, first+stride); protocol.HasCode(err, protocol.CodePruned) {
					return nil // The peers had pruned these entries before this replica could copy them.
				}
				return b.ensureObject(ctx, makeArchiveObject(ctx, store, first, new(directory.Archive)), func() ([]byte, error) { return store.EncodeArchive(first) })
			})
		}
		if err := uploads.Wait(); err != nil {
			return prunableIndex, err
		}
	}
	return prunableIndex, nil
}

// RecomputeHashGroup returns the unverified leaf hashes of a group from the archives of its entries.
func (b *Bucket) RecomputeHashGroup(ctx context.Context, group uint64) (leaves []protocol.Hash, err error) {
	for first := group * directory.HashGroupEntries; len(leaves) < directory.HashGroupEntries; first += directory.ArchiveEntries {
		target := object{name: formatArchiveName(first), maxBytes: directory.MaxArchiveBytes, check: func(content []byte) error {
			archived, err := directory.HashArchivedEntries(first, content)
			leaves = append(leaves, archived...)
			return err
		}}
		if _, err := b.download(ctx, target); err != nil {
			return nil, b.reportReadFailure(protocol.CodeUnavailable, target, err)
		}
	}
	return leaves, nil
}

// AnswerEntries answers a request for pruned entries. It returns CodePruned if
// the bucket lacks their archive, and CodeUnavailable if that is unreadable or wrong.
func (b *Bucket) AnswerEntries(ctx context.Context, store *directory.Store, request *protocol.EntriesRequest, checkpoint protocol.Checkpoint) (*protocol.EntriesResponse, error) {
	var archive directory.Archive
	target := makeArchiveObject(ctx, store, request.Start, &archive)
	if _, err := b.download(ctx, target); errors.Is(err, errMissing) {
		return nil, b.reportReadFailure(protocol.CodePruned, target, err)
	} else if err != nil {
		return nil, b.reportReadFailure(protocol.CodeUnavailable, target, err)
	}
	return store.AnswerArchivedEntries(archive, request, checkpoint)
}
