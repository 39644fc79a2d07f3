# A restart made a stale read count as confirmed

**Found by** independent, model-run tests of the audit's guards and of the Go SDK.

**Symptom.** A client read from a conflicting branch, correctly marked unconfirmed. After a restart, `GetConfirmedOperation` included that read.

**Cause.** The first operation that nothing can confirm was not stored, and the conflicting view had left the stored views. The Go SDK also forgot a retirement, and both SDKs an `unverified` verdict.

**Fix.** The store has these facts, in the same commit as the operations. It also has the first unconfirmed operation, so a fully confirmed history stays so across a migration.

**Cost.** One new key in `state.db`, and one optional field in the TypeScript store. A store of an earlier release lacks the facts. If it has seen a violation or is on a successor log, `GetConfirmedOperation` stays 0.

**Tests.** `TestStaleReadIsNotConfirmedAfterARestart`, `TestConfirmedOperationAdvancesAcrossAMigration`, `TestStatusOfTheLogSurvivesARestart`, and "an unverified verdict survives a restart" in TypeScript.
