package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A batch takes three round trips through the servers' log, so the rate depends on the batches in flight.
	importWorkerCount = 64
	// maxBytesInFlight bounds the values of those batches. It is what one server admits.
	maxBytesInFlight = 64 << 20
	// maxBatchBytes ends a batch of large values early, so that they spread over the workers.
	maxBatchBytes = 1 << 20
	// A client keeps every write until an epoch covers it. The source holds the same data,
	// so a worker replaces its client after this many writes or value bytes.
	maxClientWrites = 4096
	maxClientBytes  = 4 << 20
	// receiptTimeout bounds the retries of a batch whose outcome is unknown.
	receiptTimeout = time.Minute
)

// ImportOptions configures Import.
type ImportOptions struct {
	// Client has the signing key. Import creates its own clients from it.
	Client client.Options
	// ReturnWhenReceipted skips the wait until every write is saved.
	ReturnWhenReceipted bool
	// OnProgress is called, from one goroutine at a time, with the number of keys that are done.
	OnProgress func(keyCount int64)
}

// ImportResult counts the keys of an import.
type ImportResult struct {
	WrittenCount int64 `json:"written_count"`
	// UnchangedCount counts the keys that already had their value.
	UnchangedCount int64 `json:"unchanged_count"`
}

type importer struct {
	network       *client.Network
	options       ImportOptions
	bytesInFlight *semaphore.Weighted

	mutex  sync.Mutex
	result ImportResult
	// lastWrites has the latest write of each finished client. Its receipt covers that client's earlier writes.
	lastWrites []client.WriteStatus
	// newestUnchanged is the key that was found unchanged at the largest log size.
	newestUnchanged client.Item
}

// Import gives every key of source its value. It writes only keys whose verified
// value hash differs, so a rerun resumes an interrupted import. The result is valid after an error too.
func Import(ctx context.Context, network *client.Network, source *Source, options ImportOptions) (ImportResult, error) {
	options.Client.ManualAttestation, options.Client.AttestationKey = true, protocol.GenerateKey()
	i := &importer{network: network, options: options, bytesInFlight: semaphore.NewWeighted(maxBytesInFlight)}
	group, groupCtx := errgroup.WithContext(ctx)
	batches := make(chan []item)
	group.Go(func() error {
		defer close(batches)
		return source.sendBatches(groupCtx, batches, i.bytesInFlight)
	})
	for range importWorkerCount {
		group.Go(func() error {
			for batch := range batches {
				if err := i.runClient(groupCtx, batch, batches); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || options.ReturnWhenReceipted {
		return i.result, err
	}
	return i.result, i.waitUntilSaved(ctx)
}

// sendBatches acquires the value bytes of each batch from bytesInFlight. The receiver releases them.
func (s *Source) sendBatches(ctx context.Context, batches chan<- []item, bytesInFlight *semaphore.Weighted) error {
	var batch []item
	var batchBytes int64
	send := func() error {
		if err := bytesInFlight.Acquire(ctx, batchBytes); err != nil {
			return err
		}
		select {
		case batches <- batch:
			batch, batchBytes = nil, 0
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := s.walkItems(ctx, func(next item) error {
		if s.isSkipped(next) {
			return nil
		}
		if next.problem != nil {
			return fmt.Errorf("%s changed during the import: %w", next.describeOrigin(), next.problem)
		}
		batch, batchBytes = append(batch, next), batchBytes+next.valueBytes
		if len(batch) < protocol.MaxRequestWrites && batchBytes < maxBatchBytes {
			return nil
		}
		return send()
	})
	if err != nil || len(batch) == 0 {
		return err
	}
	return send()
}

func countValueBytes(batch []item) (byteCount int64) {
	for _, next := range batch {
		byteCount += next.valueBytes
	}
	return byteCount
}

// runClient imports batch and further batches with one client, until that is full, and attests.
func (i *importer) runClient(ctx context.Context, batch []item, batches <-chan []item) (err error) {
	c, err := i.network.NewClient(i.options.Client)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, c.Close(context.WithoutCancel(ctx)), c.CheckViolation()) }()
	var lastWrite client.WriteStatus
	for keyCount, valueBytes := 0, int64(0); batch != nil; batch = <-batches {
		err := i.importBatch(ctx, c, batch, &lastWrite)
		batchBytes := countValueBytes(batch)
		if i.bytesInFlight.Release(batchBytes); err != nil {
			return err
		}
		if keyCount, valueBytes = keyCount+len(batch), valueBytes+batchBytes; keyCount >= maxClientWrites || valueBytes >= maxClientBytes {
			break
		}
	}
	if lastWrite.State != "" {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.lastWrites = append(i.lastWrites, lastWrite)
	}
	return nil
}

func (i *importer) importBatch(ctx context.Context, c *client.Client, batch []item, lastWrite *client.WriteStatus) error {
	current, err := readVersions(ctx, c, batch, protocol.MaxReadKeys)
	if err != nil {
		return err
	}
	var mutations []client.Mutation
	var unchanged client.Item
	for index, next := range batch {
		value, err := next.readValue()
		if err != nil {
			return fmt.Errorf("%s: %w", next.describeOrigin(), unwrapPath(err))
		}
		if current[index].Found && current[index].ValueHash == protocol.HashBytes(value) {
			unchanged = current[index]
			continue
		}
		mutations = append(mutations, client.Mutation{Key: next.key, Value: value, Conditional: true, ExpectedVersion: current[index].Version})
	}
	results := c.WriteBatch(ctx, mutations)
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	for _, result := range results {
		if result.State == client.WritePending {
			if result.WriteStatus, err = c.WaitForWrite(ctx, result.WriteStatus, client.WriteReceipted); err == nil {
				result.Err = nil
			}
		}
		if result.Err != nil {
			return result.Err
		}
		if result.Receipt.Index >= lastWrite.Receipt.Index {
			*lastWrite = result.WriteStatus
		}
	}
	i.countBatch(len(mutations), len(batch)-len(mutations), unchanged)
	return nil
}

// readVersions reads the keys of batch, chunkSize at a time. It names version 1
// as known, so the values of an earlier import are not transferred.
func readVersions(ctx context.Context, c *client.Client, batch []item, chunkSize int) (items []client.Item, err error) {
	for chunk := range slices.Chunk(batch, chunkSize) {
		queries := make([]client.Query, len(chunk))
		for index, next := range chunk {
			queries[index] = client.Query{Key: next.key, KnownVersion: 1}
		}
		read, err := c.GetMany(ctx, queries)
		if protocol.HasCode(err, protocol.CodeTooLarge) && len(chunk) > 1 {
			read, err = readVersions(ctx, c, chunk, len(chunk)/2)
		}
		if err != nil {
			return nil, err
		}
		for _, current := range read {
			current.Value = nil
			items = append(items, current)
		}
	}
	return items, nil
}

func (i *importer) countBatch(writtenCount, unchangedCount int, unchanged client.Item) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.result.WrittenCount += int64(writtenCount)
	i.result.UnchangedCount += int64(unchangedCount)
	if unchanged.Head.Size > i.newestUnchanged.Head.Size {
		i.newestUnchanged = unchanged
	}
	if i.options.OnProgress != nil {
		i.options.OnProgress(i.result.WrittenCount + i.result.UnchangedCount)
	}
}

// waitUntilSaved covers the unchanged keys too, since an interrupted run may have written them just before.
func (i *importer) waitUntilSaved(ctx context.Context) error {
	if read := i.newestUnchanged; read.Found {
		if err := i.waitUntilReadIsSaved(ctx, read.Head); err != nil {
			return err
		}
	}
	for _, write := range i.lastWrites {
		if _, err := i.network.WaitUntilSaved(ctx, write); err != nil {
			return err
		}
	}
	return nil
}

func (i *importer) waitUntilReadIsSaved(ctx context.Context, head protocol.TreeHead) error {
	audit, err := i.network.GetAuditStatus(ctx)
	if err != nil {
		return err
	}
	receipt := client.WriteReceipt{Log: audit.Log, Head: head, Index: head.Size - 1}
	if _, err = i.network.WaitUntilSaved(ctx, client.WriteStatus{Receipt: receipt}); errors.Is(err, client.ErrDropped) {
		return fmt.Errorf("%w: a final commitment contradicts a read at log size %d", client.ErrViolation, head.Size)
	}
	return err
}
