# A confirmed write ends `superseded` if a cancellation overlaps a key rotation

**Found by** an independent, model-run test of the clients.

**Symptom.** Over two rotations, 7 confirmed writes of a Go client that was their key's only writer ended `superseded`. Each of them, or its key's latest write, was being canceled. No data was lost.

**Cause.** `recordPredecessors` looks only at pending writes, and a canceled write is `withdrawn`.

**Later.** A withdrawn write can stay unresolved through several logs, so its order proves nothing. The [new outbox](outbox-core.md) includes it if both writes have a receipt of the same log.

**Cost.** A provable outcome is reported as unknown.

**Tests.** `TestMigratedWithdrawnWriteGivesItsConfirmedPredecessorAReceipt`.
