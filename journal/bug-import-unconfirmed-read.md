# One unconfirmed read ended an import

**Found by** the project's own tests, after `require` became the default.

**Symptom.** On a busy machine, an import of 5,001 keys exited 1 after 896.

**Cause.** The import repeated writes of unknown outcome, but no read, and the aggregators can lag behind its writes.

**Fix.** It repeats an unconfirmed read for a minute.

**Cost.** Without a quorum of aggregators, it fails a minute later.

**Tests.** `TestLongImportOutlastsLagOfAggregators`.

## The first fix was incomplete

An independent, model-run test of it paused two aggregators for 4 s, and the import exited 1 on a write that was receipted but unconfirmed. The import now repeats that confirmation for a minute too, and a restore's read of a large value. It also does so while the latest verdict is `unverified`. That alone still failed `TestLongImportWaitsForConfirmationOfWrites`, because a write first reads its key's version. The import now submits the mutations again whose read was unconfirmed.
