# On a full disk, a pending write was dropped and a failed one applied

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** `Delete` returned an unknown outcome, but the write was never listed or sent. A cancellation that could not be stored was reported as `failed`, and the next client sent the write.

**Cause.** The outbox discarded the write while its result said `pending`. Events and statuses came from memory, whatever the commit did.

**Fix.** The core learns the end of each commit. A new write and a finished state are invisible until then. After a failed commit the driver reads the record back: a write that the store lacks is discarded with the store's error, and one that it has stays pending. A timer repeats the commit.

**Tests.** `TestWriteThatIsNotStoredIsNotPending`, `TestWriteThatAFailedCommitHasStoredIsSent`, `TestCancellationIsReportedOnlyOnceItIsStored`.
