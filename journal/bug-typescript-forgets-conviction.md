# TypeScript forgets a conviction that only background work has seen

**Found by** an independent, model-run test of the clients, as a lead.

**Symptom.** A killed writer failed with `unavailable` instead of `violation` after its restart.

**Cause.** A conviction was stored only by the next operation or attestation.

**Fix.** The network announces it, wherever it was learned, and the state stores it at once.

**Cost.** One commit for each conviction.

**Test.** "a conviction that no operation has seen outlasts a restart" in `violation.test.ts`.
