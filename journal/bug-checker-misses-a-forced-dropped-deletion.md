# The checker did not expect a dropped deletion to be forced

**Found by** `TestSimulateScoresCombinedCheats`, after [forcing moved into the outbox](forced-deletions-in-the-outbox.md).

**Symptom.** A `drop_write` cheat on a revoked key failed `linearizability`: the read-back found a tombstone with version 623150, "that no client wrote".

**Cause.** The victim's call returned an unconfirmed receipt from the provider's branch. The SDK now forces a deletion until its receipt is confirmed, also after the call, so the forced copy applied on the real log. That is right. The checker allowed a skip of versions only to a deletion whose call had failed or was slow.

**Fix.** The sweeps that treat an operation as unknown, because its client is a victim or it is unconfirmed, do so for forced copies too. Such a deletion explains one skip, unless another operation has seen its ordinary version. Any other client's successful deletion still explains no later skip.

**Cost.** None.

**Tests.** `TestDroppedDeletionOfAVictimAppliesOnceAsAForcedCopy`, which also plants two copies, and a copy of a deletion that has applied.
