# A deletion that a migration had applied was forced again

**Found by** an independent, model-run test of revocation, on real processes.

**Symptom.** `migrate` applied a forced deletion whose call was still running. Another client wrote the key in the successor, and a second copy removed that saved put.

**Cause.** The enforcer started afresh in a new log. The deletion had no ordinary signature, so no member could recognize it.

**Fix.** Part of [the move of forcing into the outbox](forced-deletions-in-the-outbox.md). The entry keeps the version of its copy in every log, so a successor that has reached it accepts no further copy. A new copy there always has a limit.

**Cost.** If another write has replaced the copy before the client reads the successor, no node has its entry, and the deletion ends `superseded`.

**Tests.** `TestDeletionThatAMigrationHasAppliedIsNotForcedAgain` and `TestDeletionThatAMigrationHasMissedAppliesInTheSuccessor`.
