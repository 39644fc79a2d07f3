// Package dashboard serves a live web page about one ledger and its directory.
// It retains a fixed window of verdicts, blocks and load samples, and one summary of
// each log. It reads the whole history once, and only if there has been a migration.
package dashboard

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/diagnosis"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/platform/webserver"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// nodeTimeout bounds the wait for a node that is paused or cut off.
	nodeTimeout            = time.Second
	convictionPollInterval = 100 * time.Millisecond
	signatureCacheCapacity = 1 << 10
)

// Options configures Serve.
type Options struct {
	Genesis *protocol.Genesis
	// EndpointOverrides is that of client.yaml.
	EndpointOverrides map[string]string
	// MonitoringServer, if set, serves the diagnosis as metrics.
	MonitoringServer *webserver.Server
}

// state is the latest data. Its values are never modified.
type state struct {
	// audit is nil until the validators have answered.
	audit        *diagnosis.Audit
	tipHash      protocol.Hash
	ledgerWrites uint64
	updateTime   time.Time

	observation *diagnosis.Observation
	diagnosis   *diagnosis.Diagnosis
	samples     []loadSample
}

type dashboard struct {
	genesis *protocol.Genesis
	ledger  *rpc.Client
	records *recordStore
	// transactions holds the transactions of recent blocks by block hash.
	transactions *lru.Cache[protocol.Hash, []transaction]
	// firstUpdate is closed once state.audit is set.
	firstUpdate chan struct{}

	mutex sync.Mutex
	state state

	snapshotMutex sync.Mutex
	snapshotTime  time.Time
	snapshotJSON  []byte
}

// Serve serves the dashboard on server until ctx ends.
func Serve(ctx context.Context, server *webserver.Server, options Options) error {
	genesis := options.Genesis
	ledger, err := rpc.NewClient(genesis, rpc.Options{Cache: protocol.NewSignatureCache(signatureCacheCapacity)})
	if err != nil {
		return err
	}
	defer ledger.Close()
	d := &dashboard{genesis: genesis, ledger: ledger, records: newRecordStore(genesis, verdicts.NewReader(genesis, ledger)), firstUpdate: make(chan struct{})}
	d.transactions, _ = lru.New[protocol.Hash, []transaction](4 * chainHeights) // The only error is a size below 1.
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return ledger.Follow(groupContext, d.addUpdate) })
	group.Go(func() error { return d.followRecords(groupContext) })
	group.Go(func() error { return d.followConvictions(groupContext) })
	group.Go(func() error {
		return d.observeNodes(groupContext, diagnosis.Observer{Genesis: genesis, Ledger: ledger, EndpointOverrides: options.EndpointOverrides})
	})
	group.Go(func() error { return server.Serve(groupContext, d.newHandler()) })
	if options.MonitoringServer != nil {
		group.Go(func() error { return options.MonitoringServer.Serve(groupContext, d.newMonitoringHandler()) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (d *dashboard) getState() state {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state
}

func (d *dashboard) addUpdate(update rpc.Update) {
	d.addBlocks(update.Blocks)
	audit, err := diagnosis.DecodeAudit(&update)
	if err != nil {
		return // a state of another format version; the diagnosis shows that the ledger cannot be read
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state.audit == nil {
		close(d.firstUpdate)
	}
	d.state.audit, d.state.tipHash, d.state.ledgerWrites, d.state.updateTime = audit, update.Tip.Hash, update.Final.Header.TotalWrites, time.Now()
}

func (d *dashboard) followRecords(ctx context.Context) error {
	firstIndex, err := d.records.reader.WaitForRecent(ctx, maxVerdicts+maxConvictions)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.records.followVerdicts(ctx, firstIndex) })
	group.Go(func() error {
		if err := wait.Until(ctx, convictionPollInterval, func() (hasMigrated bool, _ error) {
			audit := d.getState().audit
			return audit != nil && audit.Final.Descriptor().Generation > 0, nil
		}); err != nil {
			return err
		}
		return d.records.logs.loadEarlierEntries(ctx, d.records.reader.Follow, firstIndex)
	})
	return group.Wait()
}

func (d *dashboard) followConvictions(ctx context.Context) error {
	return wait.Repeat(ctx, convictionPollInterval, func() error {
		if audit := d.getState().audit; audit != nil {
			ctx, cancel := context.WithTimeout(ctx, recordTimeout)
			defer cancel()
			d.records.loadConvictions(ctx, audit.Final)
		}
		return nil
	})
}

// appendBounded appends element and keeps the last limit elements. It never modifies an element of list.
func appendBounded[T any](list []T, element T, limit int) []T {
	list = append(list, element)
	return list[max(0, len(list)-limit):]
}
