# ContinueAfterViolation believed an unconfirmed conflict

**Found by** the project's own list of known issues.

**Cause.** The option alone made the client trust the server, so a fork could fail a write on a healthy log.

**Fix.** A conflict stays pending until a read is confirmed. Nobody confirms a log after a violation, so both SDKs then wait until the read's tick is saved: every successor includes that log.

**Failed attempt.** The first fix believed the server once the client knew of a violation. A fork could then still make an applied write fail or repeat.

**Cost.** A conflict on such a log takes as long as a write takes to be saved. If the provider commits nothing more, the write stays pending until a migration.

**Tests.** `TestUnconfirmedConflictFailsNoWriteWithContinueAfterViolation`, `TestUnconfirmedConflictFailsNoWriteOnAConvictedLog`, `TestSavedConflictBlocksNoKeyOnAConvictedLog`, `call-outcomes.test.ts` and `cheat.test.ts`.
