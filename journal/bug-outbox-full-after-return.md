# Covered writes filled a returning publisher's outbox

**Found by** an independent, model-run test of the SDKs.

**Cause.** A write was refused by the stored states, and its session closed before the first progress record arrived.

**Fix.** In both SDKs, a write that does not fit waits up to 5 s for the client's first progress. A failed poll counted as that progress in the first fix, and no longer does.

**Tests.** `TestCoveredWritesDoNotFillTheOutboxOfTheNextSession`, `TestFailedFirstPollDoesNotFillTheOutbox` and `call-outcomes.test.ts`.
