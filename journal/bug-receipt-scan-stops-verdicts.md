# A few hundred signed receipts stopped all verdicts

**Found by** an independent, model-run test of the audit's guards.

**Symptom.** After 252 receipts of version 1 of a key with 60,000 versions, no verdict or conviction followed for 10 epochs.

**Cause.** Each comparison of such a receipt followed up to 2,048 links between entries, under the core's mutex, and the scan repeated it whenever the log grew.

**Fix.** The core follows at most 5 links. One goroutine outside the mutex locates older writes and caches their indexes. An upload waits for it on its own goroutine; the core gets `ErrLookupPending` and asks again.

Two other designs were rejected on paper. A time limit for each round still holds the mutex for one whole lookup, and leaves uploads unbounded. Comparing with the latest record while the lookup is pending gives each aggregator different evidence for one cheat.

**Cost.** A receipt that is over 4 versions old waits behind the other lookups, which the provider can keep busy. A stored one waits one more round of 200 ms. The cache has 65,536 elements.

**Tests.** `TestCoreReadsNoEntriesToLocateAnOldWrite`. `TestReceiptsConvictAfterAPendingLookup` covers the new state.
