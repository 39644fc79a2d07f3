# A later write decided its predecessors wrongly after a migration

**Found by** the project's own records, and the second case by an independent, model-run test of the data tools.

**Symptom.** On a successor without a write nonce, anyone could replay a client's lost version 2 over another client's version 1. Once that entry was pruned, the client reported its own lost version 1 as saved.
Conversely, a confirmed write ended `superseded` after a key rotation if the client's next write of the key was only receipted.

**Cause.** Both outboxes gave earlier confirmed writes a receipt if the successor held a later write that had been confirmed. That says nothing about how the later write got there.

**Fix.** They do so if the later write is from the initial state: it is signed for an earlier log, or it is the migration's tombstone.

**Cost.** On a successor without a nonce, a confirmed, unsaved write that the same client has overwritten ends `superseded`.

**Still open.** Such a successor accepts the replay, and [no node can prevent that](bug-restore-replayed-writes.md#no-node-can-protect-a-log-that-an-earlier-release-prepared). `TestSuccessorOfAnEarlierReleaseRefusesLostWrites` is its expected failure.

**Tests.** `TestReplayedLaterWriteGivesALostWriteNoReceipt`, `TestMigratedUnconfirmedWriteGivesItsConfirmedPredecessorAReceipt`, `outbox-model.test.ts`.
