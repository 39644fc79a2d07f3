package server

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// A response with a blob, or with over minDownloadBytes of other values, is a download.
	minDownloadBytes = 256 << 10
	// downloadBytesPerCost take about as long to send as one key takes to read.
	downloadBytesPerCost = 1 << 10
	// maxDownloadBytes bounds what downloads hold besides their blobs: the other values, and lookupBytes for each key.
	maxDownloadBytes = 256 << 20
	lookupBytes      = 3 << 10
	// After missingValueTimeout, the client is better served by a replica that has the value.
	missingValueTimeout = time.Second
)

// download is a signed response that is too large to be encoded and sent with its tick.
type download struct {
	call       *inbound.Call
	answer     *readAnswer
	suffix     []byte
	valueBytes int
	// heldBytes count against maxDownloadBytes.
	heldBytes int64
}

// getDemand has one flow for each power of two of the size, because a downloader opens a connection for each request.
func (d *download) getDemand() admission.Demand {
	return admission.Demand{Connection: d.call.GetConnectionID(), Flow: uint64(bits.Len(uint(d.valueBytes))), Cost: 1 + d.valueBytes/downloadBytesPerCost}
}

// getLimit leaves half of maxDownloadBytes to the downloads that hold little.
func (d *download) getLimit() int64 {
	if d.heldBytes > minDownloadBytes {
		return maxDownloadBytes / 2
	}
	return maxDownloadBytes
}

func (r *replica) queueDownload(read *readCall, suffix []byte) {
	d := &download{call: read.call, answer: read.deferred, suffix: suffix, heldBytes: int64(cap(read.deferred.lookups) * lookupBytes)}
	for index := range d.answer.lookups {
		d.valueBytes += d.answer.lookups[index].BlobBytes + len(d.answer.lookups[index].Value)
		d.heldBytes += int64(cap(d.answer.lookups[index].Value))
	}
	if err := d.call.AdmitResponse(d.valueBytes); err != nil {
		d.call.Fail(err)
	} else if r.downloadBytes.Add(d.heldBytes) > d.getLimit() {
		r.refuseDownload(d)
	} else {
		r.downloads.Add(d)
	}
}

// runDownloads starts each download when its share allows.
func (r *replica) runDownloads(ctx context.Context) error {
	shares := admission.NewShareQueue[*download](r.shares)
	shares.IsObsolete = func(d *download) bool { return d.call.Context().Err() != nil }
	for {
		var nextShare <-chan time.Time
		if !shares.IsEmpty() {
			nextShare = time.After(r.config.TickInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-nextShare:
		case <-r.downloads.Ready():
		}
		due, refused := takeDueRequests(r, shares, r.downloads.Take(), (*download).getDemand)
		for _, d := range due {
			if !r.startSlowCall(func() { r.sendDownload(d) }) {
				refused = append(refused, d)
			}
		}
		for _, d := range refused {
			r.refuseDownload(d)
		}
	}
}

func (r *replica) refuseDownload(d *download) {
	r.downloadBytes.Add(-d.heldBytes)
	r.refuseOverload(d.call)
}

// reserveDownloadBytes returns the budget of which d holds its size. A download that waits for the bucket delays only others that do.
func (r *replica) reserveDownloadBytes(ctx context.Context, d *download) (*semaphore.Weighted, error) {
	needsBucket := func(lookup directory.Lookup) bool {
		return lookup.BlobBytes > 0 && r.values.NeedsBucket(lookup.Proof.Record.ValueHash)
	}
	if err := r.blobBytes.Acquire(ctx, int64(d.valueBytes)); err != nil || r.values == nil || !slices.ContainsFunc(d.answer.lookups, needsBucket) {
		return r.blobBytes, err
	}
	r.blobBytes.Release(int64(d.valueBytes))
	return r.bucketBytes, r.bucketBytes.Acquire(ctx, int64(d.valueBytes))
}

// waitForValues waits for the large values of d that this replica has applied and is still fetching.
func (r *replica) waitForValues(d *download) error {
	ctx, cancel := context.WithTimeout(d.call.Context(), missingValueTimeout)
	defer cancel()
	for index := range d.answer.lookups {
		if lookup := &d.answer.lookups[index]; lookup.BlobBytes > 0 && r.store.GetInventory().WaitForValue(ctx, lookup.Proof.Record.ValueHash) != nil {
			return protocol.Errorf(protocol.CodeUnavailable, "this replica is still fetching the value of key %q", lookup.Proof.Record.Key)
		}
	}
	return nil
}

func (r *replica) sendDownload(d *download) {
	defer r.downloadBytes.Add(-d.heldBytes)
	answer := d.answer
	if err := cmp.Or(r.waitForValues(d), d.call.AdmitResponse(d.valueBytes)); err != nil {
		d.call.Fail(err)
		return
	}
	ctx, cancel := context.WithTimeout(d.call.Context(), sequencing.RequestTimeout)
	defer cancel()
	budget, err := r.reserveDownloadBytes(ctx, d)
	if err != nil && budget == r.bucketBytes {
		// After a 429, a gateway or an edge would limit its reads of other keys too.
		d.call.Fail(protocol.Errorf(protocol.CodeUnavailable, "too many reads wait for the bucket"))
		return
	} else if err != nil {
		r.refuseOverload(d.call)
		return
	}
	defer budget.Release(int64(d.valueBytes))
	for index := range answer.lookups {
		if err := r.store.LoadBlob(&answer.lookups[index]); err != nil {
			r.node.Logger.Error("cannot load a value", "error", err)
			r.ReportReadError(err)
			d.call.Fail(protocol.Errorf(protocol.CodeUnavailable, "%v", err))
			return
		}
		answer.response.Results[index].Value = answer.lookups[index].Value
	}
	d.call.ListSharedValues = func() (values []inbound.SharedValue) {
		for index := range answer.lookups {
			if lookup := &answer.lookups[index]; len(lookup.Value) > 0 {
				hash := lookup.Proof.Record.ValueHash
				values = append(values, inbound.SharedValue{Bytes: lookup.Value, Hash: hash, Open: func() (inbound.ValueFile, error) { return r.store.OpenBlob(hash) }})
			}
		}
		return values
	}
	d.call.Respond(append(wire.Append(make([]byte, 0, d.valueBytes+len(d.suffix)+len(answer.lookups)<<12), &answer.response), d.suffix...))
}
