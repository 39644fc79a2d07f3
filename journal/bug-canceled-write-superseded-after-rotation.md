# A confirmed write ends `superseded` if a cancellation overlaps a key rotation

**Found by** an independent, model-run test of the clients.

**Symptom.** Over two rotations, 7 confirmed writes of a Go client that was their key's only writer ended `superseded`. Each of them, or its key's latest write, was being canceled. No data was lost.

**Cause.** `recordPredecessors` looks only at pending writes, and a canceled write is `withdrawn`.

**Still open.** No fix was attempted. The order of the pending writes proves that one preceded another in the earlier log. A withdrawn write has left that order, so including it could give a receipt to a write that a migration lost.

**Cost.** A provable outcome is reported as unknown.

**Tests.** `TestMigratedWithdrawnWriteGivesItsConfirmedPredecessorAReceipt`, an expected failure.
