# A write that retries its confirmation blocks its key

**Found by** an independent, model-run test of the confirmation retries.

**Symptom.** With two aggregators down, a put under `require` retries for its 60 s, and a deletion of that key under `wait` times out. Both SDKs showed it in one run; `6f73e8b` does not.

**Cause.** The [retries](bug-handover-fails-confirmed-calls.md) held the key. They must stay, because without them a change of configuration fails calls under the default policy.

**Fix.** A write under `wait` or `background` ends the confirmation retries of the earlier calls of its key.

**Cost.** Such an earlier call ends before its deadline, as unconfirmed. If it has a receipt, `WaitForWrite` can still confirm it.

**Tests.** `TestPutThatRetriesItsConfirmationBlocksNoWriteUnderWait`, `call-outcomes.test.ts` and `outbox-model.test.ts`.
