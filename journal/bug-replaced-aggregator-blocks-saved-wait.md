# A replaced aggregator could make the wait for `saved` endless

**Found by** an independent, model-run test of the clients and connectors, by reading.

**Symptom.** In a test with mock nodes, `WaitUntilSaved` never returned while one aggregator of the genesis file kept answering with its last record.

**Cause.** The Go SDK asked the validators only if no aggregator answered.

**Fix.** After 10 s without a new record it reads one validator's final state, and then at most once an epoch. The TypeScript SDK already asks after such a timeout.

**Cost.** On an idle log, a process with unaudited writes makes that one request an epoch.

**Tests.** `TestReplacedAggregatorDoesNotHideThatAWriteIsSaved`.
