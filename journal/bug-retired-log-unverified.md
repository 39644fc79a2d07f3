# Old aggregators made a retired log unverified

**Found by** the project's own records, and reproduced by an independent, model-run test.

**Symptom.** After a key rotation, the old servers stopped before the old aggregators. Every further epoch was `unverified` with `commitment_missing`.

**Cause.** The contract required a commitment in each epoch, also of a retired log.

**Fix.** Under rules version 3 a retired log's latest commitment stands for every epoch. A view beyond it still prevents `consistent`.

**Cost.** None known.

**Tests.** `TestRetiredLogNeedsNoFurtherCommitment`.
