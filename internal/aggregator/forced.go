package aggregator

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Bounds on the requests that wait for the core, so that they cannot delay its other steps.
const (
	maxForceCalls           = 64
	maxVoidedDeletionsCalls = 4
)

// ReadRecord implements audit.Log.
func (l *replayedLog) ReadRecord(key string) (*protocol.Write, *protocol.Log, error) {
	var lookup directory.Lookup
	log, err := l.GetActiveLog()
	if err == nil {
		err = l.Read(key, &lookup)
	}
	return lookup.Proof.Record, log, err
}

func (a *aggregator) handleForce(_ context.Context, request *protocol.ForceRequest) (response wire.Message, err error) {
	if err := audit.CheckForceRequest(a.identity, request); err != nil {
		return nil, err
	}
	findHolder := func() protocol.IndexedEntry {
		holder, _ := a.log.FindWrite(request.Key, request.Version) // Its entry has no write after an error.
		return holder
	}
	findHolder() // The store caches the positions of a long search, so none runs under the core's mutex.
	err = a.receiptQueue.runInSharedStep(a, func(core *audit.Core) (err error) {
		response, err = core.Force(request, findHolder)
		return err
	})
	return response, err
}

func (a *aggregator) handleVoidedDeletions(_ context.Context, request *protocol.VoidedDeletionsRequest) (wire.Message, error) {
	if request.Log != a.identity.ID {
		return nil, protocol.Errorf(protocol.CodeNotFound, "this aggregator audits log %s; requested log %s", a.identity.ID, request.Log)
	}
	var membership *audit.Membership
	response := new(protocol.VoidedDeletionsResponse)
	if err := a.receiptQueue.runInSharedStep(a, func(core *audit.Core) (err error) {
		membership, response.Deletions, err = core.ListVoidedDeletions(request)
		return err
	}); err != nil {
		return nil, err
	}
	membership.SignVoidedDeletions(request, response, a.node.Key)
	return response, nil
}

// withheldDeletionCollector has one series, whose label lets an alert name the key.
type withheldDeletionCollector struct{ *aggregator }

var withheldDeletionDescription = prometheus.NewDesc(
	"tallyrod_withheld_deletion", "1 for the key of the oldest forced deletion that the log has lacked for 5 s, or 0 for an empty key.", []string{"key"}, nil)

// Describe implements prometheus.Collector.
func (withheldDeletionCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- withheldDeletionDescription
}

// Collect implements prometheus.Collector.
func (c withheldDeletionCollector) Collect(metrics chan<- prometheus.Metric) {
	key := c.status.Load().WithheldKey
	metrics <- prometheus.MustNewConstMetric(withheldDeletionDescription, prometheus.GaugeValue, float64(min(1, len(key))), key)
}
