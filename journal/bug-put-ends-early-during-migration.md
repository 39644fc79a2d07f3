# A Go put ended before its deadline during a migration

**Found by** an independent, model-run test, as a lead.

**Symptom.** A put that was waiting for its confirmation when the log was retired returned an unknown outcome at once.

**Cause.** The internal error that repeats a call on the successor was passed to the outbox as a failure of the policy.

**Fix.** The call waits for the successor, and submits its write there.

**Cost.** None.

**Tests.** `TestPutThatAwaitsItsConfirmationOutlastsAMigration`.
