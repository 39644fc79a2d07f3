# A decided epoch of an old log was called undecided

**Found by** an independent, model-run test of clients' histories.

**Symptom.** After a fourth migration, `ProveOperation` returned `ErrNotFinal` for ever for an operation on the first log.

**Cause.** The contract keeps four logs, so the client's progress of an older one never advanced.

**Fix.** If the final state lacks the log, the client asks the aggregators for the proof anyway.

**Cost.** None.

**Tests.** `TestEpochOfAnEvictedLogIsNotCalledUndecided`.
