# TypeScript signed a canceled write again

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** A canceled put applied with a new version, and replaced a later saved deletion.

**Cause.** A write that had once been queued was queued again whenever an own write took its version, whatever its state.

**Fix.** Only a pending write moves, and only behind an earlier one ([write-outcomes.md](write-outcomes.md)).

**Tests.** "a canceled write that was queued earlier is never signed again", and `outbox-model.test.ts`.
