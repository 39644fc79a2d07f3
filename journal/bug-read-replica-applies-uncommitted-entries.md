# A read replica that had applied uncommitted entries recovered for ever

**Found by** an independent, model-run test of the nodes, from reading the code.

**How it showed.** Only in a test of the core. Beside voters that have started from a backup, a read replica applies its whole log ([bug-newer-disk-after-crash.md](bug-newer-disk-after-crash.md)).
If the voters' current disks then return with other entries at those indexes, it stayed recovering and gave no reason.

**Cause.** Raft replaces no applied entry.

**No wrong signature follows.** The replica applies nothing more and never finishes its recovery. It would also need the same root from most voters ([bug-read-replica-counts-its-root.md](bug-read-replica-counts-its-root.md)).
Outdated voters that copy such a store must still pass the continuity check.

**Rejected.** Applying only the committed entries. The stored commit index trails the last signed batch, so the voters would lack that batch, and sign another if only a client had seen it.

**Fix.** The replica detects the conflict, and its refusal names the remedy.

**Cost.** None. The operator must still empty that disk.

**Test.** `TestReadReplicaThatAppliedReplacedEntriesNeverRecovers`.
