# The gateway's 503 took up to 20 s during a key rotation

**Found by** an independent, model-run test of the clients.

**Symptom.** In two runs with rotations, 5 and 11 requests took over 13 s, against the documented 10 s.

**Cause.** A request that waits behind another read of its key got its own timeout only if that read ended with `context.DeadlineExceeded`. A read that times out while it waits for a successor log returns `ErrRetired`.

**Fix.** The gateway treats both errors as timeouts.

**Cost.** None.

**Tests.** `TestQueuedRequestHasOneTimeoutDuringARotation`.
