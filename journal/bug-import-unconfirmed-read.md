# One unconfirmed read ended an import

**Found by** the project's own tests, after `require` became the default.

**Symptom.** On a busy machine, an import of 5,001 keys exited 1 after 896.

**Cause.** The import repeated writes of unknown outcome, but no read, and the aggregators can lag behind its writes.

**Fix.** It repeats an unconfirmed read for a minute.

**Cost.** Without a quorum of aggregators, it fails a minute later.

**Tests.** `TestLongImportOutlastsLagOfAggregators`.
