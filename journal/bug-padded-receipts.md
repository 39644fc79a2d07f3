# Padded write receipts kept a stale read from convicting

**Found by** an independent, model-run test of the audit's guards.

**Symptom.** The provider answered three writes with 500 extra cuts in each proof, and then served a revoked key. The one upload with all four receipts exceeded the aggregators' limit, and the epochs were `unverified`.

**Cause.** Only the receipts of accepted reads were narrowed. Those of writes kept the whole proof in both SDKs, and so did those of rejected reads in Go.

**Fix.** Every receipt is narrowed to its own leaf before it is kept.

**Cost.** An unconfirmed write's proof is hashed once more.

**Tests.** `TestEachWriteOfABatchKeepsANarrowReceipt`, `TestRejectedResponseKeepsNarrowReceipts`, and "a kept receipt has a narrow proof" in TypeScript.
