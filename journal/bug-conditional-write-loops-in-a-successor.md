# A conditional write inspected its key until its timeout

**Found by** the Go outbox's model with forcing on low disks, after most of its deletions were given a condition for one run: 3 of about 43,000 seeds ended with "calls never end".

**Symptom.** A migration lost the write that a waiting conditional call expected, and another client took that version in the successor. The call ended with an unknown outcome at its timeout, and delayed the key's later calls until then.

**Cause.** A write is not signed again over a record of a later origin, which counts as another client's version. But a conditional write with a caller accepts any holder of its expected version. So it was neither stopped nor signed for the successor, and each inspection repeated that.

**Fix.** It fails with a conflict, as it did once its call had ended. Signing it again would replace a write that its caller never saw.

**Test.** `TestConditionalWriteFailsOverAnotherWriteOfASuccessor`, whose trace the TypeScript outbox replays.
