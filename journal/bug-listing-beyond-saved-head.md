# The saved state could not be listed once the log was no longer saved

**Found by** an independent, model-run test of the operator's tools, and for split aggregators by reading the code.

**Symptom.** `export` failed when the provider had gone under load. On a pruned log without a mirror, `migrate` failed with three aggregators gone, or with each on its own branch.

**Cause.** A listing ends at its node's latest entry. That state was verified only by a later commitment or by f+1 aggregators, and neither could come.

**Fix.** An aggregator lists its records at the saved head on `/v1/records-at`, and keeps the last saved entry, whose root verifies them. So one aggregator suffices. With none, `--trust-provider` takes a server's records, which nothing can verify.

**Rejected on paper.** Undoing the later writes in the command: the provider can overwrite a key on every branch, and no route then served its saved record.

**Cost.** A new route. An export first waits 2 epochs for the latest state to be saved, and then downloads again.

**Tests.** `TestLongSavedStateOutlivesTheAudit`, `TestListingLoadsAlthoughEveryAggregatorIsOnItsOwnBranch`.
