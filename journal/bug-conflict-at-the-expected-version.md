# A conditional write got a conflict while the key had the expected version

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** The client's put of version 2 had timed out, and another client wrote version 2. A write that expected version 2 then failed with `ErrConflict`. Canceling the put had the same effect.

**Cause.** The write was queued behind the put, and failed with it.

**Fix.** While its caller waits, such a write keeps its version, and is sent if the key has the expected one. Otherwise a read proves the conflict. After its call it still fails with the put, so that it cannot undo a revocation.

**A bug of the first fix.** The waiting write was stored above a gap. A restart infers a write's known version from its own, so it hid the gap and sent the write, which a server could keep and apply after a later put. The TypeScript model found that, with two tabs. `HasGap` now stores it. A successor log hid the gap in the same way, which one of 38,000 seeds of the Go model showed.

**Cost.** One read after a cancellation, and one stored flag.

**Tests.** `TestConditionalWriteOutlivesThePendingWriteThatItExpected` and `TestConditionalWriteIsNotSentAboveAGapAfterARestart`.
