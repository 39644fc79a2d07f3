# A lost write undoes a deletion that was first signed for the old log

**Found by** an independent, model-run test of the write nonces.

**Symptom.** A migration loses versions 2 and 3 of a key. An idle client with version 1 cached then deletes the key, which is saved as version 2. The writer of version 3 returns and restores it. Both SDKs show it, in 2 of 2 runs.

**Cause.** The deletion is first signed for the old log, and kept that origin when it was signed again. The other outbox took it for a restored predecessor.

**Fix.** Only a write that had a receipt in an earlier log keeps its origin. Two related faults are fixed too:

- A call whose cached version was itself lost waited for that version's return. It now takes the successor's next version.
- A short command restored only the first of two lost versions, and left the older value current. It now waits for the rest of that key's writes.

**Cost.** The store keeps the earlier receipt. If a write applied in the old log but its response was lost, another client's lost write behind it is reported as `failed` instead of restored.

**Tests.** `TestLostWriteDoesNotUndoTheDeletionOfAnIdleClient`, `TestLongOutboxesAfterALossyMigration` and both model tests.
