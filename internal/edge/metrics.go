package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	reads, failedReads, overloads, batches, fetchedKeys, fetchedNodes, outages prometheus.Counter
	forwardedCalls                                                             *prometheus.CounterVec
	batchDuration                                                              prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tallyrod_edge_", registry))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		reads:        newCounter("reads_total", "Read requests answered from a batch."),
		failedReads:  newCounter("failed_reads_total", "Read requests whose batch no server answered."),
		overloads:    newCounter("overloads_total", "Read requests refused by the limit of unanswered keys."),
		batches:      newCounter("batches_total", "Batches of reads sent to the servers."),
		fetchedKeys:  newCounter("fetched_keys_total", "Keys in those batches."),
		fetchedNodes: newCounter("fetched_nodes_total", "Log hashes requested for views older than the cache."),
		outages:      newCounter("server_outages_total", "Calls whose failover between servers took over 1.5 s."),
		forwardedCalls: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "forwarded_calls_total", Help: "Calls passed to a server unchanged."}, []string{"route", "result"}),
		batchDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "batch_duration_seconds", Help: "Time from sending a batch to its answer.", Buckets: prometheus.ExponentialBuckets(0.002, 2, 11),
		}),
	}
}
