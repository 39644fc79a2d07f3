package cluster

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A snapshot without an agreed root needs the batches since the last agreed one. This file finds both.

const (
	routeProposals = "/v4/raft/proposals"
	// maxPageProposals bounds a proposalsPage, which also ends at snapshotChunkBytes.
	maxPageProposals = 1 << 16
)

// agreedHead is the latest head that a second replica has computed or verified. Unlike the sequencer's, it survives a restart.
type agreedHead struct {
	path  string
	store *directory.Store

	mutex sync.Mutex
	head  protocol.TreeHead
}

// Code implements wire.Message.
func (a *agreedHead) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	a.head.Code(c)
}

func (a *agreedHead) load() error {
	content, err := os.ReadFile(a.path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && wire.Decode(content, a) != nil) {
		a.head, err = protocol.TreeHead{}, nil // A snapshot then needs more batches.
	}
	return err
}

// getSize returns 0 unless the store contains the head, because a power loss can shorten the store.
func (a *agreedHead) getSize() uint64 {
	a.mutex.Lock()
	head := a.head
	a.mutex.Unlock()
	if actual, err := a.store.HeadAt(head.Size); err != nil || actual != head {
		return 0
	}
	return head.Size
}

// advance durably records the store's head at size, unless a later one is recorded.
func (a *agreedHead) advance(size uint64) error {
	head, err := a.store.HeadAt(size)
	if err != nil || size <= a.getSize() {
		return nil //nolint:nilerr // An import has replaced the store, and records its own head.
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.head = head
	return durable.ReplaceFile(a.path, wire.Encode(a), 0o600)
}

// proposalsRequest asks for the proposals before endIndex in a Raft log that contains position.
type proposalsRequest struct {
	position replication.Position
	endIndex uint64
}

// Code implements wire.Message.
func (r *proposalsRequest) Code(c *wire.Codec) {
	c.Uint(&r.position.Term)
	c.Uint(&r.position.Index)
	c.Uint(&r.endIndex)
}

type committedProposal struct {
	position replication.Position
	data     []byte
}

// Code implements wire.Message.
func (p *committedProposal) Code(c *wire.Codec) {
	c.Uint(&p.position.Term)
	c.Uint(&p.position.Index)
	wire.Bytes(c, &p.data, framing.MaxMessageBytes)
}

// proposalsPage has consecutive proposals, newest first. The oldest of a log may lack its first fragments.
type proposalsPage []committedProposal

// Code implements wire.Message.
func (p *proposalsPage) Code(c *wire.Codec) {
	wire.List(c, (*[]committedProposal)(p), maxPageProposals)
}

func (c *Cluster) readProposals(request *proposalsRequest) (page proposalsPage, err error) {
	proposals, err := replication.ListProposals(c.log.MemoryStorage, request.position)
	if err != nil {
		return nil, err
	}
	byteCount := 0
	for _, proposal := range slices.Backward(proposals) {
		if proposal.Index >= request.endIndex {
			continue
		}
		if byteCount += len(proposal.Data); len(page) == maxPageProposals || (len(page) > 0 && byteCount > snapshotChunkBytes) {
			break
		}
		applied, err := replication.DecodeApplied(proposal.Metadata)
		if err != nil {
			return nil, err
		}
		page = append(page, committedProposal{applied.Position, proposal.Data})
	}
	return page, nil
}

func (c *Cluster) answerProposals(_ context.Context, request *proposalsRequest) (wire.Message, error) {
	page, err := c.readProposals(request)
	return &page, err
}

// fetchProposals returns the page of the replica with key, which may be this one. It is empty after an error.
func (c *Cluster) fetchProposals(ctx context.Context, key protocol.PublicKey, request *proposalsRequest) (page proposalsPage) {
	var err error
	if key == c.options.Node.Key.Public() {
		page, err = c.readProposals(request)
	} else if peer := c.options.Node.Peer(key); peer != nil {
		var response []byte
		if response, err = peer.Download(ctx, routeProposals, wire.Encode(request), sequencing.GetRequestTimeout(snapshotChunkBytes)); err == nil {
			err = wire.Decode(response, &page)
		}
	}
	if err != nil {
		return nil
	}
	return page
}

// listBatches returns the batches up to applied, newest first, from this replica's Raft log and then from those of its peers.
// Two Raft logs that contain one position are equal up to it.
func (c *Cluster) listBatches(ctx context.Context, applied replication.Position) iter.Seq[*directory.Batch] {
	return func(yield func(*directory.Batch) bool) {
		own, request := c.options.Node.Key.Public(), proposalsRequest{applied, applied.Index + 1}
		for sources := append([]protocol.PublicKey{own}, c.GetStatus().Configured.ListPeers(own)...); len(sources) > 0; {
			previous := request
			for _, proposal := range c.fetchProposals(ctx, sources[0], &previous) {
				batch, err := c.options.StateMachine.DecodeBatch(replication.Proposal{Index: proposal.position.Index, Data: proposal.data})
				if err != nil { // It lacks its first fragments.
					break
				}
				if request = (proposalsRequest{proposal.position, proposal.position.Index}); !yield(&batch) {
					return
				}
			}
			if request == previous {
				sources = sources[1:]
			}
		}
	}
}
