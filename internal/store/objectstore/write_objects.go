package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// The servers share their objects, so a deletion may arrive at any time after its check. Each write therefore has an object of its own,
// which no later write of the same bytes relies on. Once the write is replaced and its entry archived, the value moves below
// entries/, where a lifecycle rule deletes it with the archives (journal/bug-servers-bucket-keeps-deleted-values.md).

// WriteIndex knows the writes that refer to each value. A directory.Store implements it.
type WriteIndex interface {
	ListBlobWrites(hash protocol.Hash) ([]values.Missing, error)
	FindUse(write *values.Missing) (values.Use, error)
	// IsWriteReleased reports whether the first savedSize entries have replaced write, and its entry is pruned.
	IsWriteReleased(write *values.Missing, savedSize uint64) (bool, error)
}

func makeWriteObject(write values.Missing) object {
	target := makeValueObject(write.ValueHash)
	target.name = fmt.Sprintf("%s-%s-%d", target.name, write.KeyHash, write.Version)
	return target
}

// parseWriteName reverses the name of makeWriteObject.
func parseWriteName(name string) (write values.Missing, isValid bool) {
	parts := strings.Split(path.Base(name), "-")
	if len(parts) != 3 {
		return write, false
	}
	var err error
	write.Version, err = strconv.ParseUint(parts[2], 10, 64)
	err = errors.Join(err, write.ValueHash.UnmarshalText([]byte(parts[0])), write.KeyHash.UnmarshalText([]byte(parts[1])))
	return write, err == nil && makeWriteObject(write).name == name
}

func makeArchivedValueObject(hash protocol.Hash) object {
	target := makeValueObject(hash)
	target.name = path.Join("entries", target.name)
	return target
}

// listWrites returns the writes that refer to the value with hash, the latest first.
func (v *Values) listWrites(hash protocol.Hash) ([]values.Missing, error) {
	if v.Writes == nil {
		return nil, nil
	}
	writes, err := v.Writes.ListBlobWrites(hash)
	slices.SortStableFunc(writes, func(left, right values.Missing) int { return cmp.Compare(right.LogSize, left.LogSize) })
	return writes, err
}

// selectCurrentWrites returns those of writes that are not replaced.
func (v *Values) selectCurrentWrites(writes []values.Missing) (current []values.Missing, err error) {
	for index := range writes {
		if use, err := v.Writes.FindUse(&writes[index]); err != nil {
			return nil, err
		} else if use.ReplacedSize == 0 {
			current = append(current, writes[index])
		}
	}
	return current, nil
}

// listWriteObjects returns the writes that have an object of the value with hash.
func (b *Bucket) listWriteObjects(ctx context.Context, hash protocol.Hash) (writes []values.Missing, err error) {
	err = b.scanWriteObjects(ctx, hash.String()+"-", func(page []values.Missing) error {
		writes = append(writes, page...)
		return nil
	})
	if err != nil {
		return nil, b.reportReadFailure(protocol.CodeUnavailable, makeValueObject(hash), err)
	}
	return writes, nil
}

// scanWriteObjects visits each page of the writes whose object's base name starts with namePrefix.
func (b *Bucket) scanWriteObjects(ctx context.Context, namePrefix string, visit func(page []values.Missing) error) error {
	for after := ""; ; {
		names, err := b.listValueNames(ctx, namePrefix, after)
		if err != nil {
			return err
		}
		var page []values.Missing
		for _, name := range names {
			if write, isValid := parseWriteName(path.Join(valueDirectory, name)); isValid {
				page = append(page, write)
			}
			after = name
		}
		if err := visit(page); err != nil || len(names) < maxDeletions {
			return err
		}
	}
}

// selectUnstoredWrites returns those of writes that have no object. All must refer to one value.
func (b *Bucket) selectUnstoredWrites(ctx context.Context, writes []values.Missing) ([]values.Missing, error) {
	if len(writes) == 0 {
		return nil, nil
	}
	stored, err := b.listWriteObjects(ctx, writes[0].ValueHash)
	storedNames := map[string]bool{}
	for _, write := range stored {
		storedNames[makeWriteObject(write).name] = true
	}
	return slices.DeleteFunc(slices.Clone(writes), func(write values.Missing) bool { return storedNames[makeWriteObject(write).name] }), err
}

// probeWrites reports whether each current write of the value with hash has its object. If none is current, the latest
// write's object or the archived one suffices. hasCurrentWrite is valid unless there is an error.
func (v *Values) probeWrites(hash protocol.Hash) (exists, hasCurrentWrite bool, err error) {
	writes, err := v.listWrites(hash)
	if err != nil || len(writes) == 0 {
		return false, false, err
	}
	current, err := v.selectCurrentWrites(writes)
	switch {
	case err != nil:
	case len(current) == 0:
		if exists, err = v.bucket.probeObject(v.ctx, makeWriteObject(writes[0])); !exists && err == nil {
			exists, err = v.bucket.probeObject(v.ctx, makeArchivedValueObject(hash))
		}
	case len(current) == 1:
		exists, err = v.bucket.probeObject(v.ctx, makeWriteObject(current[0]))
	default:
		var unstored []values.Missing
		unstored, err = v.bucket.selectUnstoredWrites(v.ctx, current)
		exists = err == nil && len(unstored) == 0
	}
	return exists, len(current) > 0, err
}

// uploadForWrites stores a local value for the latest of writes and for each current one. The other writes are
// released before the latest, whose object serves them too. A value without any write is archived.
func (v *Values) uploadForWrites(ctx context.Context, hash protocol.Hash, writes []values.Missing) error {
	load := func() ([]byte, error) { return v.GetLocal(hash) }
	if len(writes) == 0 {
		return v.bucket.replaceObject(ctx, makeArchivedValueObject(hash), load)
	} else if err := v.bucket.ensureObject(ctx, makeWriteObject(writes[0]), load); err != nil {
		return err
	}
	others, err := v.selectCurrentWrites(writes[1:])
	if err == nil {
		others, err = v.bucket.selectUnstoredWrites(ctx, others)
	}
	for index := 0; index < len(others) && err == nil; index++ {
		err = v.bucket.ensureObject(ctx, makeWriteObject(others[index]), load)
	}
	return err
}

// ArchiveReleasedValues moves the objects of the writes that the first savedSize entries have replaced, and whose entries are pruned,
// below entries/. The store must have the saved head of that size.
func (v *Values) ArchiveReleasedValues(ctx context.Context, savedSize uint64) error {
	return v.bucket.scanWriteObjects(ctx, "", func(page []values.Missing) error {
		released := map[protocol.Hash][]values.Missing{}
		for index, write := range page {
			if isReleased, err := v.Writes.IsWriteReleased(&page[index], savedSize); err != nil {
				return err
			} else if isReleased {
				released[write.ValueHash] = append(released[write.ValueHash], write)
			}
		}
		moves, failed := errgroup.WithContext(ctx)
		moves.SetLimit(maxConcurrentUploads)
		for _, writes := range released {
			if failed.Err() == nil {
				moves.Go(func() error { return v.bucket.archiveValue(ctx, writes) })
			}
		}
		return cmp.Or(moves.Wait(), ctx.Err())
	})
}

// archiveValue copies the object of one of writes, which all refer to one value, and then deletes their objects. It
// replaces an existing copy, because a lifecycle rule counts from an object's last upload.
func (b *Bucket) archiveValue(ctx context.Context, writes []values.Missing) error {
	for _, source := range writes {
		value, err := b.download(ctx, makeWriteObject(source))
		if isLost(err) {
			continue // Another replica has moved it, or it is corrupt.
		} else if err == nil {
			err = b.replaceObject(ctx, makeArchivedValueObject(source.ValueHash), func() ([]byte, error) { return value, nil })
		}
		for index := 0; index < len(writes) && err == nil; index++ {
			err = b.deleteObject(ctx, makeWriteObject(writes[index]))
		}
		return err
	}
	return nil
}
