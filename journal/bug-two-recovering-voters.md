# A lagging voter and an empty one both keep recovering

**Found by** 2 of 20,000 new seeds of the deterministic simulator. It was not tried on real processes.

**Symptom.** Of three voters, one has lost its disk, one has restarted with an intact but shorter Raft log, and the third is elected. The first two stay in recovery for the remaining 10 epochs.

**Cause.** Both followers needed a snapshot. After a power loss the leader's store had 63 entries, and the saved head had 64 (13 and 14 in the other seed). The last batch was in its Raft log, but a commit index alone is never synced. The followers refused a snapshot without the saved head, and the leader could not commit that batch without one of them.

**Options.**

- Sync the commit index before a head is proposed. That adds a sync to every read.
- Apply Raft entries up to the saved size without a quorum. After a restore they may be another branch, and a store cannot undo them.
- Chosen: a replica whose log is not yet current accepts such a snapshot after 5 s. It proposes nothing before its log contains the ledger's checkpoints, which verifies the snapshot afterwards.

**Tests.** The schedule "lagging voter beside an empty one", and the mutant `snapshot_must_have_the_saved_head`.
