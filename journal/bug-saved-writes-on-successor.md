# Saved writes blocked their key on a successor log

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** With 1,500 saved writes of a key in the outbox, its next put took over 40 s after a migration, and the saved writes ended `superseded`.

**Cause.** Every write became pending again, and each had to be refused three times.

**Fix.** Saved writes stay saved. One confirmed read gives a receipt to every confirmed write below the key's version, and resolves the others together.

**Tests.** `TestSuccessorLogKeepsSavedAndConfirmedWrites`.

## The fix caused a bug

**Found by** an independent, model-run test of the SDKs' fixes.

**Symptom.** `migrate --without-aggregators` lost a confirmed deletion, and another client wrote two versions. Once those were pruned, the first client reported its deletion as saved.

**Cause.** Both SDKs assumed that a successor has every confirmed write.

**Fix.** Only a later write of that client, confirmed in the previous log, gives its predecessors a receipt.

**Cost.** A confirmed, unsaved write that another client has overwritten ends `superseded` after a migration, as in the second release.

**Tests.** `TestWriteThatAMigrationLostIsNotReceipted`, and both models' `checkLossyMigration`.
