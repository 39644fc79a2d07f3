# A write that was saved while its client was offline ended superseded

**Found by** the project's own list of known issues.

**Symptom.** After a key rotation, the returning client listed the write as `pending`, and then as `superseded` if its key had a later version.

**Cause.** The client discarded the old receipt when it learned of the successor, which has no entry of that write.

**Fix.** The outbox keeps that receipt. The write is `saved` if the receipt lies below the old log's saved head, and is either confirmed or proven under that head by an aggregator.

**Cost.** One status query, and up to 2.5 s for the proof. With the other fixes of writes, the ceiling of the TypeScript bundle rose by 1,000 bytes. An unconfirmed receipt whose log no aggregator has any more still ends `superseded`, because nothing proves its outcome.

**Tests.** `TestWriteThatWasSavedOfflineIsSavedAfterAMigration`, `TestStatusOfAWriteThatWasSavedOfflineNeedsNoResend`, `TestLongOutboxesAfterALossyMigration` and both model tests.
