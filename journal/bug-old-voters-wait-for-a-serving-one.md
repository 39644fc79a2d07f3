# Two voters of an earlier history waited for the third to serve

**Found by** an independent, model-run test of restores.

**Symptom.** All voters had once started from empty disks. Two then returned to older backups. They waited for a serving voter before they replaced their data, and the third could not serve without one of them.

**Cause.** The wait protects a store that may be the only complete one. A serving voter was the only accepted proof that it is not.

**Fix.** Recovery answers carry the size of the store. A replica of an abandoned history also replaces its data if the voter with the best Raft log has at least as many entries, the log is not convicted, and the server signs only what the aggregators hold.
The later history was compared with the aggregators before it grew, so it has every confirmed entry of the earlier one. The voters compare again before they sign.

**Rejected.** Trusting any voter that has passed that comparison: one that was restored too cannot load entries without a leader, so the deadlock stays. Replacing the data unconditionally: the aggregators may have pruned what only this disk has.

**Remaining.** If the abandoned stores are larger, the refusal says to start the other voters from empty disks.

**Tests.** `TestReplicaFindsItsHistoryAbandonedBeforeItAppliesAnEntry`, `TestSupersededStoreIsObsoleteWithoutAServingVoter`, and `start_from_empty_disks` in `TestRestoreAfterProcedure`.
