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
Without a leader, every voter must answer. The disk is deleted only if a voter of the other cluster has a later log and a store at least as large, and `signs_unconfirmed` is off.
Otherwise the message names newer disks or a migration. No message calls a voter of another cluster silent, or advises emptying its disk on that ground.

**Tests.** `TestDiskOfAnotherClusterWithTheSameVotersYieldsOnlyToALaterOne`. One case of `TestVoterOnABackupOfAnEarlierClusterRecovers` had pinned the wait, and now expects the recovery.

## Still open

An independent, model-run test restored one voter from a backup whose next entries were pruned. That voter started a new cluster, which could not serve. The two others then got their newest disks, which count as the earlier cluster because its term is lower. Every message advised newer disks or a migration, while emptying the first voter restored the service in 3 s. The runbook has that remedy, and the messages lack it.

From reading only: a later cluster with a larger store on an abandoned branch could supersede a current disk, since only Raft positions and sizes are compared.
