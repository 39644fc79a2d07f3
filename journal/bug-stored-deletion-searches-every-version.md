# A stored deletion searched every later version of its key

**Found by** an independent, model-run test of the [new forcing](forced-deletions-in-the-outbox.md), on real processes.

**Symptom.** Behind 5,000 writes of another client, it was still `pending` after 7,916 requests. A rerun of `delete --file` after an outage timed out on a link of 100 ms. Both were new.

**Cause.** The store may be a backup whose original forced the deletion, so the search had no upper bound. The Go client also fetched the holders one key after another, including versions that the key's forced record had skipped.

**Fix.** A copy without a caller can replace only the holder of the deletion's version, or that holder's chain, so the search ends there. The Go client searches 16 keys at once, and no version that the record holds.

A later change skips the chain if the key's version is below 262,144. Every unconditional copy has a higher one, so none has applied. `TestStoredDeletionOfAKeyBelowEveryCopySearchesNoChain` shows it.

**Still open** for a key that has had a forced deletion before. A bound relative to the known version is unsound, because members that lack the earlier deletion let a copy lie just above it. Each version of that chain is fetched. Behind a chain of 100 pipelined puts, the deletion now fails after 1.6 s and 263 requests, against 0.3 s and 5 in 0.4.0. A later holder's `chain_depth` could skip them, but no rule verifies it.

**Cost.** An inspection has up to 272 requests in flight.

**Tests.** `TestStoredDeletionFailsWithoutSearchingEveryVersion` and `TestRestoredBackupDoesNotDeleteTwice`.
