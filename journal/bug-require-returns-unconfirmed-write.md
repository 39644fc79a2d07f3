# The policy require returned an unconfirmed write

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** `put --confirmation require --wait receipted` succeeded with `"confirmed":false`. So did a `Put` that overlapped one under `background`.

**Cause.** `WaitForWrite` returned at the receipt. Any call could inspect another call's write under its own policy, and could end it with its own deadline.

**Fix.** `WaitForWrite`, `CancelWrite` and `AddPublisher` prove an unconfirmed receipt under a confirmed head. Inspections use `require`, and a call sends no write for which another call waits.

**Tests.** `TestWaitUnderRequireNeedsAConfirmation`, `TestEachCallGetsTheResultOfItsOwnConfirmationPolicy`.
