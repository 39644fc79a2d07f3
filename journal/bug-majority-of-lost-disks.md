# A majority of old or empty disks signed a second log

**Found in** the project's own records, and reproduced by an independent, model-run test of clients' histories.

**How it showed.** After most voters returned with old or empty disks, the cluster continued from a log that lacked a signed batch, and the provider was convicted. The runbook recommended that recovery.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| After 2 s the ledger alone passed the continuity check, although it trails the signed log by several blocks | A quorum of the cosigning aggregators must answer, however long that takes |
| An aggregator with an empty or old disk answered that it knew no checkpoint | It answers only once it has the ledger's tip and the views of its peers |
| Two empty voters continued from the third, which may have lagged | A majority of empty voters refuses and names `migrate`, unless the log is convicted |
| A lagging voter that kept running was never checked again, and vouched for the two restored ones | A replica that finds most voters recovering says so in its second round of queries. Every replica that answers repeats the check, and a leader proposes nothing before it has passed |

**Failed attempt.** The first version stopped for good in 3 of 400 simulated seeds: a voter that had missed the first start looked like a lost disk, and one real loss then made a majority.
A new cluster now elects no leader before all its voters have stored their state.

**What no node can detect.** Take two runs that are equal until a backup of the voters. In the first, the servers then lose power. In the second, they sign one more batch, which reaches a client
but no aggregator and no block, and are then restored. Every disk and every answer of every node is equal in both runs, and the client is offline. A cluster that resumes after a power loss therefore resumes in the second run too.
The inode or change time of a file would reveal a copy, but not a volume snapshot, and would refuse a data directory that was only moved. So assumption A5 stays for old disks. The lost batch was never confirmed,
so no client with the default policy has accepted it.

Only two designs avoid the conviction without detecting the restore, and neither was built. A server could release no checkpoint before 2f + 1 aggregators have it, which abolishes `wait` and `background`.
The contract could forgive a fork that follows a declared restart, which a dishonest provider would declare after each stale read.

The same holds for an unconfirmed checkpoint that only unreachable nodes have. The check waits 2 s for the ledger after the aggregators have answered, and not longer, because a ledger outage must not stop a restart.
Those aggregators have followed the ledger since their own start.

**Cost.** When most voters restart together, service waits for 2f+1 recovered aggregators. The loss of most voters' disks needs a migration, even if the remaining disk happens to be complete.

**Tests.** `TestMajorityOfEmptyDisksIsRefused`, `TestRunningVoterChecksItsLogAfterTheOthersRestart`, `TestLedgerAloneDoesNotProveTheLogCurrent`,
`TestAggregatorNamesNoLargestViewBeforeItsRecovery`, and the simulator's schedules "most disks empty" and
"most disks from a backup". `TestRestoredVotersDoNotContradictAClientsCheckpoint` is the expected failure.
