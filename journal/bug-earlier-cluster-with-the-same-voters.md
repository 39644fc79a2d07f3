# A disk of an earlier cluster with the configured voters never rejoined

**Found by** an independent, model-run test of the runbook on real processes.

**Symptom.** After the cluster ID had changed, a voter on a backup from after the last replacement stayed unready, as did a read replica with its intact disk. Their message named the serving voters as silent, and advised starting them on empty disks.

**Cause.** [The rule for an earlier cluster](bug-voter-on-a-backup-of-an-earlier-cluster.md) told the two clusters apart by their voters, and here both have the configured ones.

| Option | Assessment, by reading |
| --- | --- |
| The cluster whose ID follows from the configured voters is the later one | Wrong once all voters have been restored to the other cluster |
| The larger store wins | An abandoned branch can be larger than the current log |
| **The later Raft log wins** | The rule for two histories of one cluster. A cold start takes its term from the clock. The order is strict, so two disks never supersede each other |

**Fix.** The disk is abandoned if most voters are in the other cluster and it has a leader. It is then deleted once a voter serves.
Without a leader, every voter must answer. The disk is deleted only if a voter of the other cluster has a later log and a store that [supersedes it](bug-abandoned-branch-deletes-current-disks.md), and `signs_unconfirmed` is off.
No message calls a voter of another cluster silent.

**Tests.** `TestDiskOfAnotherClusterWithTheSameVotersYieldsOnlyToALaterOne`. One case of `TestVoterOnABackupOfAnEarlierClusterRecovers` had pinned the wait, and now expects the recovery.

## The message advised a needless migration

An independent, model-run test restored one voter from a backup whose next entries were pruned. That voter started a new cluster, which could not serve. The two others then got their newest disks, which count as the earlier cluster because its term is lower. Every message advised newer disks or a migration, while emptying the first voter restored the service in 3 s.

The earlier disks now report that remedy, as they already did within one cluster. With `signs_unconfirmed`, either disk may have the only copy of a signed entry, so the message advises emptying a disk only if no other voter has been restored.

| Way to resume without the operator | Why not, by reading |
| --- | --- |
| The later voter deletes its store if an earlier one is larger | Both sides could then delete, each on the other's older answer. The later voter also sends no query once it has recovered |
| The earlier voters continue as if the later one were empty | It signs no second log. But a voter that has joined one cluster never leaves it, so if one of the two is superseded and joins the later cluster meanwhile, the other waits without any message. The simulator runs no second cluster, and could not check the rule |

The case "later log, smaller store" of the test above had pinned the old message.
