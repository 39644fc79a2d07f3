# Calls ignored their deadline while the store blocked

**Found by** an independent, model-run test of the Go SDK, as a lead from reading the code.

**Symptom.** With a `Store` whose commit blocks, as on a frozen disk, reads and `Close` never returned, and the attestation was not sent.

**Cause.** Commits ran on the caller's goroutine, without its context.

**Fix.** Reads, `Attest` and `Close` stop waiting for the commit after their context has ended, and fail with `ErrUnavailable`. The attestation is sent meanwhile.
A write or cancellation waits 2 s longer, once. The first fix waited that long for each of its commits, and its test had a limit of a minute instead of 5 s. A new write then has `ErrUnknownOutcome` and no state, because it is not durable but is sent if the commit ends.

**Cost.** One goroutine per commit. A read can return 250 ms after its deadline, and `Close` 10 s after it, so that a slow disk still stores the attestation.

**Tests.** `TestReadAndCloseEndWhileTheStoreBlocks` and `TestWriteEndsWhileTheStoreBlocks`.
