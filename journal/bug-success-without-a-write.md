# WaitForWrite and AddPublisher succeeded without a write

**Found by** an independent, model-run test of suspected bugs in the Go SDK.

**Symptom.** `WaitForWrite` returned nil for the status of a call that had signed nothing. `AddPublisher` returned its own failed registration without an error.

**Cause.** The empty state had no error. `GetWriteStatus` preferred any own write of the version.

**Fix.** The empty state is `ErrInvalid`. `AddPublisher` returns the log's holder.

**Tests.** `TestWaitForWriteRefusesAStatusWithoutAWrite`, `TestAddPublisherReturnsTheRegistrationThatApplied`.
