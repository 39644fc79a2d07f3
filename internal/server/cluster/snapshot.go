package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// snapshotChunkBytes is large because each chunk costs one round trip.
	snapshotChunkBytes = 8 << 20
	// exportIdleTimeout ends an export whose reader has stopped.
	exportIdleTimeout = 20 * time.Second
	// unlinkedTimeout is how long an exporter has to copy the entries that link its snapshot to an audited state.
	unlinkedTimeout = 5 * time.Second
)

// snapshotRequest asks for one chunk. Offset 0 starts a new export, which is linked to audit.
type snapshotRequest struct {
	offset uint64
	audit  *directory.Audit
}

// Code implements wire.Message.
func (r *snapshotRequest) Code(c *wire.Codec) {
	c.Uint(&r.offset)
	wire.Optional(c, &r.audit)
}

// unlinkedSnapshots describes consecutive snapshots from one exporter without a link to an audited state. Only the apply loop uses it.
type unlinkedSnapshots struct {
	exporter            protocol.PublicKey
	firstTime, lastTime time.Time
}

// recordImport takes the result of an import from exporter that began at start.
func (u *unlinkedSnapshots) recordImport(exporter protocol.PublicKey, start time.Time, err error) {
	switch {
	case !errors.Is(err, directory.ErrUnlinked):
		*u = unlinkedSnapshots{}
	case u.exporter != exporter:
		*u = unlinkedSnapshots{exporter, start, start}
	default:
		u.lastTime = start
	}
}

// hasTimedOut reports whether exporter has offered no link in attempts that span unlinkedTimeout.
func (u *unlinkedSnapshots) hasTimedOut(exporter protocol.PublicKey) bool {
	return u.exporter == exporter && u.lastTime.Sub(u.firstTime) > unlinkedTimeout
}

// Import implements replication.Store. If the leader's store is wrong or cannot be verified, that of another voter may outvote it.
func (s *replicatedStore) Import(leader protocol.PublicKey) ([]byte, error) {
	err := s.importVerified(leader)
	if errors.Is(err, directory.ErrWrongData) || protocol.HasCode(err, protocol.CodeConflict) || protocol.HasCode(err, protocol.CodePruned) {
		for _, voter := range s.getStatus().Configured.Voters {
			if err != nil && voter != leader && voter != s.Node.Key.Public() {
				s.Node.Logger.Warn("cannot verify the snapshot; asking another voter", "error", err, "voter", voter)
				err = s.importFromFollower(voter)
			}
		}
	}
	if err != nil {
		s.Node.Logger.Warn("snapshot transfer failed", "error", err)
		_ = wait.Sleep(s.ctx, s.ElectionTimeout)
		return nil, s.Sync() // It fails if the cause is the local disk.
	}
	status := s.Store.GetStatus()
	return status.Metadata, s.agreed.advance(status.Head.Size)
}

func (s *replicatedStore) findAudit(exporter protocol.PublicKey) (*transport.Peer, *directory.Audit, error) {
	peer := s.Node.Peer(exporter)
	if peer == nil {
		return nil, nil, fmt.Errorf("member %s is not in peers", exporter)
	}
	return peer, s.StateMachine.FindAudit(s.ctx, peer), nil
}

// importVerified loads a snapshot that is linked to the audit or, after unlinkedTimeout, one whose head a third replica has too.
func (s *replicatedStore) importVerified(exporter protocol.PublicKey) (err error) {
	defer func(start time.Time) { s.unlinked.recordImport(exporter, start, err) }(time.Now())
	peer, audit, err := s.findAudit(exporter)
	if err != nil {
		return err
	}
	defersVerification := func(offered directory.Status) bool {
		return audit != nil && s.StateMachine.GetSequencingStatus().Recovery.DefersVerification(offered.Head.Size, audit.Saved.Size)
	}
	if audit == nil || !s.unlinked.hasTimedOut(exporter) {
		return s.loadSnapshot(peer, audit, func(offered directory.Status) error {
			if defersVerification(offered) {
				return directory.ErrUnlinked
			}
			return nil
		})
	}
	s.Node.Logger.Warn("the snapshot cannot be linked to an audited state, so a second replica must confirm its head", "saved_size", audit.Saved.Size)
	return s.loadSnapshot(peer, nil, func(offered directory.Status) error {
		if defersVerification(offered) {
			return nil
		}
		if err := s.StateMachine.ConfirmHead(exporter, offered.Head); err != nil {
			return fmt.Errorf("%w, and %w", directory.ErrUnlinked, err)
		}
		return nil
	})
}

// importFromFollower loads a snapshot that is newer than the store and ends in the current term, so that the leader's log continues it.
func (s *replicatedStore) importFromFollower(exporter protocol.PublicKey) error {
	peer, audit, err := s.findAudit(exporter)
	if err != nil {
		return err
	}
	return s.loadSnapshot(peer, audit, func(offered directory.Status) error {
		own, ownErr := replication.DecodeApplied(s.Store.GetStatus().Metadata)
		applied, err := replication.DecodeApplied(offered.Metadata)
		if status := s.getStatus(); applied.ClusterID != status.ClusterID || applied.Term != status.Term || applied.Index <= own.Index {
			err = fmt.Errorf("the snapshot ends at Raft position %v; expected one of this cluster in term %d after index %d", applied.Position, status.Term, own.Index)
		}
		return errors.Join(ownErr, err)
	})
}

// loadSnapshot replaces the store with that of exporter, unless checkStatus refuses it.
func (s *replicatedStore) loadSnapshot(exporter *transport.Peer, audit *directory.Audit, checkStatus func(directory.Status) error) error {
	start := time.Now()
	fetchCtx, stopFetching := context.WithCancel(s.ctx)
	defer stopFetching()
	source := newDownload(func(offset uint64) ([]byte, error) {
		ctx, cancel := context.WithCancel(fetchCtx)
		defer cancel()
		go sendKeepalives(ctx, exporter)
		return exporter.Download(ctx, RouteSnapshot, wire.Encode(&snapshotRequest{offset, audit}), exportIdleTimeout)
	})
	offered, stream, err := directory.PeekSnapshotStatus(source)
	if err != nil {
		return err
	}
	if err := checkStatus(offered); err != nil {
		return err
	}
	if err := s.Store.Import(stream, audit); err != nil {
		return err
	}
	s.Node.Logger.Info("loaded a snapshot", "bytes", source.offset, "size", s.Store.Size(), "is_audited", audit != nil, "duration", time.Since(start))
	return nil
}

// sendKeepalives keeps an export open until ctx ends, because its exporter cannot see that a chunk is still in transit.
func sendKeepalives(ctx context.Context, exporter *transport.Peer) {
	const interval = exportIdleTimeout / 4
	for wait.Sleep(ctx, interval) == nil {
		callCtx, cancel := context.WithTimeout(ctx, interval)
		_, _ = exporter.Call(callCtx, routeSnapshotKeepalive, nil) // The answer follows the chunk.
		cancel()
	}
}

func (c *Cluster) answerKeepalive(ctx context.Context, _ []byte) ([]byte, error) {
	c.exportMutex.Lock()
	defer c.exportMutex.Unlock()
	if current := c.exports[inbound.PeerFromContext(ctx)]; current != nil {
		current.lastUse = time.Now()
	}
	return nil, nil
}

// download reads a peer's export chunk by chunk, and fetches one chunk ahead.
type download struct {
	fetch  func(offset uint64) ([]byte, error)
	offset uint64
	chunk  []byte
	next   chan fetchedChunk
}

type fetchedChunk struct {
	data []byte
	err  error
}

func newDownload(fetch func(offset uint64) ([]byte, error)) *download {
	d := &download{fetch: fetch, next: make(chan fetchedChunk, 1)}
	go d.fetchChunk(0)
	return d
}

func (d *download) fetchChunk(offset uint64) {
	data, err := d.fetch(offset)
	d.next <- fetchedChunk{data, err}
}

func (d *download) Read(buffer []byte) (count int, err error) {
	if len(d.chunk) == 0 {
		fetched := <-d.next
		if fetched.err != nil || len(fetched.data) == 0 {
			d.next <- fetched
			return 0, cmp.Or(fetched.err, io.EOF)
		}
		if d.chunk = fetched.data; len(d.chunk) == snapshotChunkBytes {
			go d.fetchChunk(d.offset + snapshotChunkBytes)
		} else {
			d.next <- fetchedChunk{} // A short chunk is the last.
		}
	}
	count = copy(buffer, d.chunk)
	d.chunk, d.offset = d.chunk[count:], d.offset+uint64(count)
	return count, nil
}

// export streams one snapshot of the store to one peer.
type export struct {
	reader *io.PipeReader
	writer sync.WaitGroup
	// offset and lastUse are guarded by Cluster.exportMutex.
	offset  uint64
	lastUse time.Time
}

func (e *export) close() {
	_ = e.reader.Close() // A pipe's Close never fails.
	e.writer.Wait()
}

// answerSnapshot returns the chunk of a snapshotRequest.
func (c *Cluster) answerSnapshot(ctx context.Context, encoded []byte) ([]byte, error) {
	var request snapshotRequest
	if err := wire.Decode(encoded, &request); err != nil {
		return nil, err
	}
	peer, offset := inbound.PeerFromContext(ctx), request.offset
	if offset == 0 {
		if err := c.startExport(ctx, peer, request.audit); err != nil {
			return nil, err
		}
	}
	c.exportMutex.Lock()
	current := c.exports[peer]
	if current == nil || current.offset != offset {
		c.exportMutex.Unlock()
		return nil, fmt.Errorf("no snapshot export is at offset %d", offset)
	}
	current.offset, current.lastUse = offset+snapshotChunkBytes, time.Now()
	c.exportMutex.Unlock()
	chunk := make([]byte, snapshotChunkBytes)
	count, err := io.ReadFull(current.reader, chunk)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return chunk[:count], err
}

func (c *Cluster) startExport(ctx context.Context, peer protocol.PublicKey, audit *directory.Audit) error {
	snapshot, err := c.options.Store.NewSnapshot()
	if err != nil {
		return err
	}
	status := snapshot.GetStatus()
	if len(status.Metadata) == 0 {
		return errors.Join(errors.New("this replica has no state to export"), snapshot.Close())
	}
	if err := c.prepareExport(ctx, snapshot, audit); err != nil {
		return errors.Join(err, snapshot.Close())
	}
	reader, writer := io.Pipe()
	next := &export{reader: reader, lastUse: time.Now()}
	next.writer.Go(func() {
		err := errors.Join(snapshot.Export(writer, audit), snapshot.Close())
		c.options.StateMachine.ReportReadError(err)
		writer.CloseWithError(err)
	})
	c.exportMutex.Lock()
	defer c.exportMutex.Unlock()
	if previous := c.exports[peer]; previous != nil {
		previous.close()
	}
	c.exports[peer] = next
	return nil
}

// prepareExport waits until a quorum has agreed on the head of snapshot. Failing that, it attaches the batches since the last agreement.
func (c *Cluster) prepareExport(ctx context.Context, snapshot *directory.Snapshot, audit *directory.Audit) error {
	machine, status, start := c.options.StateMachine, snapshot.GetStatus(), time.Now()
	refusal := wait.Until(ctx, sequencing.TimerInterval, func() (bool, error) {
		return machine.GetSequencingStatus().CheckExport(status.Head.Size, time.Since(start))
	})
	if !errors.Is(refusal, sequencing.ErrUnagreed) && !errors.Is(refusal, sequencing.ErrDisputed) {
		return refusal
	}
	applied, err := replication.DecodeApplied(status.Metadata)
	isAttached := false
	if err == nil {
		agreedSize := max(machine.GetSequencingStatus().AgreedSize, c.agreed.getSize())
		isAttached, err = snapshot.AttachBatches(audit, agreedSize, c.listBatches(ctx, applied.Position))
	}
	if err == nil && !isAttached && errors.Is(refusal, sequencing.ErrDisputed) {
		return refusal
	}
	return err
}

// closeExports ends the exports that have been idle for idleTimeout.
func (c *Cluster) closeExports(idleTimeout time.Duration) {
	c.exportMutex.Lock()
	defer c.exportMutex.Unlock()
	for peer, current := range c.exports {
		if time.Since(current.lastUse) >= idleTimeout {
			current.close()
			delete(c.exports, peer)
		}
	}
}
