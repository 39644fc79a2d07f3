# A write that was returned as confirmed is superseded after a migration

**Found by** the model of the TypeScript outbox, in 1 of about 20,000 seeds.

**Symptom.** A call returned `confirmed`. A migration followed at once, and the write went back to `pending` and ended `superseded`.

**Cause.** If another tab or a reload has obtained the receipt, the call proves it by a confirmed read. Only its result said so. The record learned of it at the tracker's next poll, and a successor log keeps only the records that are confirmed.

**Fix.** The call stores the confirmation before it returns.

**Cost.** One commit, only on that path.

**Test.** "a write whose receipt a later read confirms stays receipted in a successor" in `outbox-model.test.ts`.
