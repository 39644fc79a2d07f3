# Saved writes blocked their key on a successor log

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** With 1,500 saved writes of a key in the outbox, its next put took over 40 s after a migration, and the saved writes ended `superseded`.

**Cause.** Every write became pending again, and each had to be refused three times.

**Fix.** Saved writes stay saved. One confirmed read gives a receipt to every confirmed write below the key's version, and resolves the others together.

**Tests.** `TestSuccessorLogKeepsSavedAndConfirmedWrites`.
