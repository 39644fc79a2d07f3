# ContinueAfterViolation believed an unconfirmed conflict

**Found by** the project's own list of known issues.

**Cause.** The option alone made the client trust the server, so a fork could fail a write on a healthy log.

**Fix.** Both SDKs do so only once they know of a violation. Before that, a conflict stays pending until a read is confirmed.

**Still open.** Nobody confirms a convicted log, so without that trust one conflict would block its key until a migration.

**Tests.** `TestUnconfirmedConflictFailsNoWriteWithContinueAfterViolation` and `call-outcomes.test.ts`. `TestUnconfirmedConflictFailsNoWriteOnAConvictedLog` is the expected failure.
