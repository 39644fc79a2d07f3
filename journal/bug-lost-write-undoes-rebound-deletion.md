# A lost write undoes a deletion that was first signed for the old log

**Found by** an independent, model-run test of the write nonces.

**Symptom.** A migration loses versions 2 and 3 of a key. An idle client with version 1 cached then deletes the key, which is saved as version 2. The writer of version 3 returns and restores it. Both SDKs show it, in 2 of 2 runs.

**Cause.** By reading: the deletion is first signed for the old log, and keeps that origin when it is signed again (`outbox/rebind.go`, `write-order.ts`). The other outbox takes it for a restored predecessor.

**Still open.** No fix was tried, and it has no test. Proposal: keep the origin only of a write that had a receipt in an earlier log. A related lead, seen in one run: a short command restores only the first of two lost versions, so the older value is current meanwhile.
