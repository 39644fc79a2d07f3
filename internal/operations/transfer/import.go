package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A batch takes three round trips through the servers' log, so the rate depends on the batches in flight.
	importWorkerCount = 64
	// maxBatchBytes ends a batch of large values early, so that they spread over the workers.
	maxBatchBytes = 1 << 20
	// A client keeps every write until an epoch covers it. The source holds the same data,
	// so a worker replaces its client after this many writes or value bytes.
	maxClientWrites = 4096
	maxClientBytes  = 4 << 20
	// receiptTimeout bounds the retries of a batch whose outcome is unknown.
	receiptTimeout    = time.Minute
	readRetryInterval = time.Second
	logChangeTimeout  = 5 * time.Second
)

// ImportOptions configures Import.
type ImportOptions struct {
	// Client has the signing key. Import creates its own clients from it.
	Client client.Options
	// StoreAttestations receives each closed client whose attestation is not covered, possibly concurrently.
	// If it succeeds, the import continues. If it is nil, the import fails.
	StoreAttestations func(*client.Client) error
	// ReturnWhenReceipted skips the wait until every write is saved. Under ConfirmationRequire, the unchanged keys must still be saved.
	ReturnWhenReceipted bool
	// SavedTimeout bounds that wait.
	SavedTimeout time.Duration
	// Newer applies if the source is an export.
	Newer NewerPolicy
	// DryRun compares the source with the directory and writes nothing.
	DryRun bool
	// OnProgress receives the number of keys that are done in stage, and OnChange each change of a
	// dry run. They are optional, and are called from one goroutine at a time.
	OnProgress func(stage Stage, keyCount int64)
	OnChange   func(Change)
	// LostKeys, the result of mirror.Remote.FindLostKeys, are written even if they are unchanged.
	LostKeys map[string]bool
	// ListObsoleteKeys, if set, is called after the last write, and returns the keys to delete.
	ListObsoleteKeys func(context.Context) ([]string, error)
}

// Stage is a part of an import.
type Stage string

// Stages, in their order. Only a dry run and the import of an export under RefuseNewer compare first.
const (
	StageComparing Stage = "comparing"
	StageImporting Stage = "importing"
	StageSaving    Stage = "saving"
)

// ImportResult counts the keys of an import.
type ImportResult struct {
	WrittenCount int64 `json:"written_count"`
	// UnchangedCount counts the keys that already had their value.
	UnchangedCount int64 `json:"unchanged_count"`
	// DeletedCount counts the tombstones that were written, and SkippedCount the keys that SkipNewer left alone.
	DeletedCount int64 `json:"deleted_count"`
	SkippedCount int64 `json:"skipped_count"`
}

// importer is one pass over a source.
type importer struct {
	network *client.Network
	source  *Source
	options ImportOptions
	phase   phase
	window  sendWindow
	// verifierKey names the log on which the pass started. Indexes and heads of different logs are not comparable.
	verifierKey string

	mutex     sync.Mutex
	result    ImportResult
	doneCount int64
	refused   NewerError
	// deferredKeys is written only during the first phase.
	deferredKeys [phaseCount]map[string]bool
	// lastWrites has the latest write of each finished client. Its receipt covers that client's earlier writes.
	lastWrites []client.WriteStatus
	// lastReads has the head at which each finished client last found a key unchanged.
	lastReads []protocol.TreeHead
}

// Import gives every key of source its value. It writes only keys whose verified value hash differs, so a rerun
// resumes an interrupted import. It returns a *NewerError before its first write if an export would undo
// newer writes, or later if such a write is concurrent. The result is valid after an error too.
func Import(ctx context.Context, network *client.Network, source *Source, options ImportOptions) (ImportResult, error) {
	options.Client.ManualAttestation, options.Client.AttestationKey = true, protocol.GenerateKey()
	if options.OnProgress == nil {
		options.OnProgress = func(Stage, int64) {}
	}
	if _, err := network.GetProgress(ctx); err != nil { // It finds the latest log.
		return ImportResult{}, err
	}
	if !source.IsExport {
		options.Newer = OverwriteNewer
	}
	if options.Newer == RefuseNewer && !options.DryRun {
		comparison := options
		comparison.DryRun, comparison.OnChange = true, nil
		if _, err := runPass(ctx, network, source, comparison); err != nil {
			return ImportResult{}, err
		}
	}
	return runPass(ctx, network, source, options)
}

func runPass(ctx context.Context, network *client.Network, source *Source, options ImportOptions) (ImportResult, error) {
	i := &importer{network: network, source: source, options: options, verifierKey: network.GetVerifierKey()}
	for ; i.phase < phaseCount; i.phase++ {
		if !i.hasPhaseWork() {
			continue
		}
		if err := i.runPhase(ctx); err != nil {
			return i.result, errors.Join(i.fetchLogChange(ctx), err)
		} else if i.refused.ChangeCount > 0 {
			return i.result, &i.refused
		} else if err = i.checkSameLog(); err != nil {
			return i.result, err
		}
	}
	if options.DryRun {
		return i.result, nil
	}
	if options.ReturnWhenReceipted {
		// A confirmed read does not show that the aggregators have the value of an unchanged key.
		if i.lastWrites = nil; len(i.lastReads) == 0 || cmp.Or(options.Client.Confirmation, client.DefaultConfirmation) != client.ConfirmationRequire {
			return i.result, nil
		}
	}
	options.OnProgress(StageSaving, 0)
	ctx, cancel := context.WithTimeout(ctx, options.SavedTimeout)
	defer cancel()
	err := i.waitUntilSaved(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("every key is receipted, but not all were saved within %s; 'tallyrod status' names who delays it: %w", options.SavedTimeout, err)
	}
	return i.result, err
}

func (i *importer) runPhase(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan []item)
	group.Go(func() error {
		defer close(batches)
		return i.sendBatches(ctx, batches)
	})
	for range importWorkerCount {
		group.Go(func() error {
			for batch := range batches {
				if err := i.runClient(ctx, batch, batches); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// checkSameLog fails once the clients have followed a successor log, which may lack what they wrote or read before.
func (i *importer) checkSameLog() error {
	if i.network.GetVerifierKey() != i.verifierKey {
		return fmt.Errorf("%w: a migration replaced the log during the import", client.ErrUnknownOutcome)
	}
	return nil
}

// fetchLogChange is checkSameLog after a failure, which a migration may have caused before any client learned of it.
func (i *importer) fetchLogChange(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, logChangeTimeout)
	defer cancel()
	_, _ = i.network.GetProgress(ctx) // Without an answer, the failure stands alone.
	return i.checkSameLog()
}

// sendBatches acquires the value bytes of each batch from the window. The receiver releases them.
func (i *importer) sendBatches(ctx context.Context, batches chan<- []item) error {
	var batch []item
	var batchBytes int64
	send := func() error {
		if err := i.window.acquireBytes(ctx, batchBytes); err != nil {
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
	err := i.walkPhase(ctx, func(next item) error {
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
	defer func() { err = cmp.Or(err, i.closeClient(ctx, c), c.CheckViolation()) }()
	var lastWrite client.WriteStatus
	var lastRead protocol.TreeHead
	for keyCount, valueBytes := 0, int64(0); batch != nil; batch = <-batches {
		err := i.importBatch(ctx, c, batch, &lastWrite, &lastRead)
		batchBytes := countValueBytes(batch)
		if i.window.releaseBytes(batchBytes); err != nil {
			return err
		}
		if keyCount, valueBytes = keyCount+len(batch), valueBytes+batchBytes; keyCount >= maxClientWrites || valueBytes >= maxClientBytes {
			break
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if lastWrite.State != "" {
		i.lastWrites = append(i.lastWrites, lastWrite)
	}
	if lastRead.Size > 0 {
		i.lastReads = append(i.lastReads, lastRead)
	}
	return nil
}

func (i *importer) closeClient(ctx context.Context, c *client.Client) error {
	err := c.Close(context.WithoutCancel(ctx))
	if !errors.Is(err, client.ErrNotCovered) || i.options.StoreAttestations == nil {
		return err
	}
	if storeErr := i.options.StoreAttestations(c); storeErr != nil {
		return errors.Join(err, storeErr)
	}
	return nil
}

// batchPlan is the difference between a batch and the directory.
type batchPlan struct {
	changes   []Change
	mutations []client.Mutation
	// unchangedCount counts the live keys that have their value.
	unchangedCount int64
}

func (i *importer) importBatch(ctx context.Context, c *client.Client, batch []item, lastWrite *client.WriteStatus, lastRead *protocol.TreeHead) error {
	items, err := readVersions(ctx, c, batch)
	if err != nil {
		return err
	}
	var plan batchPlan
	keyCount := len(batch)
	for index, next := range batch {
		value, valueHash, err := next.readValue()
		if err != nil {
			return newChangedInputError(&next, err)
		}
		current := &items[index]
		change, differs := planChange(&next, valueHash, current, i.options.Newer)
		if !differs && current.Found && i.options.LostKeys[next.key] {
			change.Action, differs = ActionUpdate, true
		}
		if !differs {
			if *lastRead = current.Head; current.Found {
				plan.unchangedCount++
			}
		} else if i.deferChange(&change) {
			keyCount--
		} else if plan.changes = append(plan.changes, change); change.Action != ActionRefuse && change.Action != ActionSkip {
			plan.mutations = append(plan.mutations, client.Mutation{Key: next.key, Value: value, Delete: next.isDeleted, Conditional: true, ExpectedVersion: current.Version})
		}
	}
	if !i.options.DryRun {
		start, byteCount := time.Now(), 0
		if err := writeMutations(ctx, c, plan.mutations, lastWrite); err != nil {
			return err
		}
		for _, mutation := range plan.mutations {
			byteCount += len(mutation.Value)
		}
		i.window.recordWrite(int64(byteCount), time.Since(start))
	}
	return i.countBatch(keyCount, &plan)
}

// writeMutations returns once each of mutations has a receipt that satisfies the confirmation policy. It advances lastWrite.
func writeMutations(ctx context.Context, c *client.Client, mutations []client.Mutation, lastWrite *client.WriteStatus) error {
	var err error
	retryErr := retryUnconfirmed(ctx, func() error {
		if mutations, err = submitMutations(ctx, c, mutations, lastWrite); len(mutations) == 0 {
			return nil // err, if any, is final.
		}
		return err
	})
	return cmp.Or(retryErr, err)
}

// batchWriter is the part of a client that submitMutations uses.
type batchWriter interface {
	WriteBatch(ctx context.Context, mutations []client.Mutation) []client.WriteResult
	WaitForWrite(ctx context.Context, write client.WriteStatus, state client.WriteState) (client.WriteStatus, error)
}

// submitMutations is one attempt of writeMutations. With its error, it returns the mutations that were not sent because the read of their version was unconfirmed.
func submitMutations(ctx context.Context, c batchWriter, mutations []client.Mutation, lastWrite *client.WriteStatus) (unsent []client.Mutation, err error) {
	results := c.WriteBatch(ctx, mutations)
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	for index, result := range results {
		if result.State == "" && isUnconfirmed(result.Err) {
			unsent, err = append(unsent, mutations[index]), result.Err
			continue
		}
		waitForReceipt := func() (err error) {
			result.WriteStatus, err = c.WaitForWrite(ctx, result.WriteStatus, client.WriteReceipted)
			return err
		}
		hasReceipt := result.State == client.WriteReceipted || result.State == client.WriteSaved
		isUndecided := result.State == client.WritePending || (hasReceipt && isUnconfirmed(result.Err))
		if isUndecided && retryUnconfirmed(ctx, waitForReceipt) == nil {
			result.Err = nil
		}
		if result.Err != nil {
			return nil, result.Err
		}
		if result.Receipt.Index >= lastWrite.Receipt.Index {
			*lastWrite = result.WriteStatus
		}
	}
	return unsent, err
}

// readVersions reads the keys of batch without their values.
func readVersions(ctx context.Context, c *client.Client, batch []item) (items []client.Item, err error) {
	queries := make([]client.Query, len(batch))
	for index, next := range batch {
		queries[index] = client.Query{Key: next.key, KnownVersion: protocol.AnyVersion}
	}
	err = retryUnconfirmed(ctx, func() (err error) {
		items, err = c.GetMany(ctx, queries)
		return err
	})
	return items, err
}

// isUnconfirmed includes ErrUnavailable, because servers refuse calls while the aggregators do not cosign.
func isUnconfirmed(err error) bool {
	return errors.Is(err, client.ErrUnconfirmed) || errors.Is(err, client.ErrUnverified) || errors.Is(err, client.ErrUnavailable)
}

// retryUnconfirmed repeats an unconfirmed call for up to receiptTimeout, because the import's own writes can make the aggregators lag.
func retryUnconfirmed(ctx context.Context, call func() error) error {
	start := time.Now()
	return wait.Until(ctx, readRetryInterval, func() (bool, error) {
		err := call()
		if isUnconfirmed(err) && time.Since(start) < receiptTimeout {
			return false, nil
		}
		return true, err
	})
}

// countBatch returns an error if a refused key ends the pass. A dry run goes on to find the others.
func (i *importer) countBatch(keyCount int, plan *batchPlan) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, change := range plan.changes {
		switch change.Action {
		case ActionCreate, ActionUpdate:
			i.result.WrittenCount++
		case ActionDelete:
			i.result.DeletedCount++
		case ActionSkip:
			i.result.SkippedCount++
		case ActionRefuse:
			i.refused.addChange(change)
		}
		if i.options.DryRun && i.options.OnChange != nil {
			i.options.OnChange(change)
		}
	}
	i.result.UnchangedCount += plan.unchangedCount
	if i.phase != phaseDeletions {
		i.doneCount += int64(keyCount)
	}
	switch {
	case i.options.DryRun:
		i.options.OnProgress(StageComparing, i.doneCount)
	case i.refused.ChangeCount > 0:
		return &i.refused
	default:
		i.options.OnProgress(StageImporting, i.doneCount)
	}
	return nil
}

// waitUntilSaved covers the unchanged keys too, since an interrupted run may have written them just before.
func (i *importer) waitUntilSaved(ctx context.Context) error {
	if err := i.waitUntilReadsAreSaved(ctx); err != nil {
		return err
	}
	for _, write := range i.lastWrites {
		if _, err := i.network.WaitUntilSaved(ctx, write); err != nil {
			return err
		}
	}
	return nil
}

func (i *importer) waitUntilReadsAreSaved(ctx context.Context) error {
	if len(i.lastReads) == 0 {
		return nil
	}
	audit, err := i.network.GetAuditStatus(ctx)
	if err := cmp.Or(err, i.checkSameLog()); err != nil {
		return err
	}
	for _, head := range i.lastReads {
		receipt := client.WriteReceipt{Log: audit.Log, Head: head, Index: head.Size - 1}
		if _, err := i.network.WaitUntilSaved(ctx, client.WriteStatus{Receipt: receipt}); errors.Is(err, client.ErrDropped) {
			return fmt.Errorf("%w: a final commitment contradicts a read at log size %d", client.ErrViolation, head.Size)
		} else if err != nil {
			return err
		}
	}
	return nil
}
