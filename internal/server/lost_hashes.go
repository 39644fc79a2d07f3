package server

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// hashGroupTimeout allows an aggregator to read a group from its own bucket, and to send its 2 MiB.
const hashGroupTimeout = 20 * time.Second

// lostHashGroups has the groups that neither the bucket nor an aggregator provided at their last read.
type lostHashGroups struct{ groups sync.Map }

func (l *lostHashGroups) countGroups() (groupCount int) {
	for range l.groups.Range {
		groupCount++
	}
	return groupCount
}

// newHashArchive returns the reader of the bucket's log hashes, which repairs a lost or corrupt group.
func (r *replica) newHashArchive(ctx context.Context) directory.HashArchive {
	readArchive := r.bucket.NewRepairingHashArchive(ctx, r.fetchHashGroup)
	return func(group uint64, offset, byteCount int, verify func([]byte) error) ([]byte, error) {
		content, err := readArchive(group, offset, byteCount, verify)
		if err == nil {
			r.lostHashes.groups.Delete(group)
		}
		return content, err
	}
}

// fetchHashGroup returns the log hashes of a group that the bucket has lost. It verifies them against their root on the local disk.
func (r *replica) fetchHashGroup(group uint64) ([]byte, error) {
	if !r.isRunning.Load() {
		return nil, errors.New("the replica is starting")
	}
	root, err := r.store.ReadNode(protocol.NodeID{Level: uint8(bits.TrailingZeros(api.HashGroupEntries)), Index: group})
	if err != nil {
		return nil, err
	}
	head, err := r.store.HeadAt((group + 1) * api.HashGroupEntries)
	if err != nil {
		return nil, err
	}
	_, members := r.listValueSources()
	for _, index := range rand.Perm(len(members)) {
		var content []byte
		if content, err = r.requestHashGroup(members[index], head, root); err == nil {
			r.node.Logger.Warn("fetched log hashes that object storage has lost", "first_index", group*api.HashGroupEntries, "url", members[index].URL)
			return content, nil
		}
	}
	content, archiveErr := r.recomputeHashGroup(group, root)
	if archiveErr == nil {
		r.node.Logger.Warn("recomputed lost log hashes from the archived entries", "first_index", group*api.HashGroupEntries)
		return content, nil
	}
	r.lostHashes.groups.Store(group, true)
	return nil, fmt.Errorf("no aggregator has provided hash group %d; if none has it, have the owner run `tallyrod migrate`: %w, and %w", group, err, archiveErr)
}

func (r *replica) recomputeHashGroup(group uint64, root protocol.Hash) ([]byte, error) {
	leaves, err := r.bucket.RecomputeHashGroup(r.ctx, group)
	if err != nil {
		return nil, err
	}
	return encodeHashGroup(leaves, root, "the archived entries")
}

func (r *replica) requestHashGroup(member protocol.Endpoint, head protocol.TreeHead, root protocol.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(r.ctx, hashGroupTimeout)
	defer cancel()
	leaves, err := follow.Source(func(route string, request, response wire.Message) error {
		return r.callValueSource(ctx, member, route, request, response)
	}).FetchLastHashGroup(head)
	if err != nil {
		return nil, err
	}
	return encodeHashGroup(leaves, root, member.URL)
}

// encodeHashGroup concatenates leaves if they are a whole group with root.
func encodeHashGroup(leaves []protocol.Hash, root protocol.Hash, sourceName string) (content []byte, err error) {
	var subtree protocol.Frontier
	for _, leaf := range leaves {
		subtree.Append(leaf)
		content = append(content, leaf[:]...)
	}
	if subtree.Size != api.HashGroupEntries || subtree.Head().Root != root {
		return nil, fmt.Errorf("the %d hashes from %s do not have the group's root %s", subtree.Size, sourceName, root)
	}
	return content, nil
}
