# A batch under require returned a write as unconfirmed

**Found by** an independent, model-run check of a record of clients' requests.

**Symptom.** Once, during a migration, `WriteBatch` under `require` returned a write with no error and `Confirmed` false. The write was confirmed and saved.

**Cause.** The call found that write's value confirmed, and waited for another's. It then derived each flag again from the current log, which had become the successor.

**Fix.** A write that has passed the call's check stays confirmed in its result. TypeScript checks each write once, and is not affected.

**Cost.** None.

**Tests.** `TestConfirmedWriteOfABatchStaysConfirmedAcrossAMigration`.
