# Outdated voters deleted the end of a newer disk's log

**Found by** an independent, model-run test of the fixes to the servers.

**How it showed.** The servers were killed, and the voters started once from a backup. A read replica with a current disk did not restore service.

**Cause.** After a crash, the last batches are only in the Raft log. The outdated voters copy only a store ([bug-newer-disk-not-accepted.md](bug-newer-disk-not-accepted.md)), and their leader's later term lets it replace those entries.

**Fix.** A replica does not join voters whose log ends before its own commit index. It applies its committed entries, so that they can copy them. A read replica also applies the rest, because it can win no election.

**Limit.** A disk that is ahead by fewer entries than the outdated voters' elections have added is not recognized. Its owner must migrate.

**Cost.** A read replica whose last entries were never committed may later need an empty disk ([bug-read-replica-applies-uncommitted-entries.md](bug-read-replica-applies-uncommitted-entries.md)).

**Tests.** `TestReplicaDoesNotJoinVotersThatLackItsCommittedEntries`, `TestReplicaAppliesItsLogForOutdatedVoters`.
