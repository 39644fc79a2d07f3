# The independent check

A model that wrote none of the system listed its promises ([guarantees.md](../docs/guarantees.md)), read the server, aggregator, contract,
evidence rules, the SDK's attestation path and the checker, and recorded runs with its own seeds. Each history went through `simulate`'s
checks and through a separate script that shares no code with them. That script reported each violation planted in a copy of one history.

## Runs

One 32-core VM, shared with other jobs, at load averages of 80 to 250. So these runs say nothing about speed.

| Runs | Scenario |
| --- | --- |
| 2 | `woodvale-faults.yaml` with 31 validators for its 11 minutes, at 2,200 operations/s and 50,000 keys, once in each finality mode |
| 9 | Kill, pause, partition, full disk, empty disk and old disk in random order on a server and an aggregator at the same time, with either forks or the same faults on two validators, a flood and an outage. One run had a retention of 5 s |
| 5 | The same with 5 voters and a read replica, two servers at a time |
| 8 | The same with 9 cheats each; in 3 runs a lying aggregator replaced the aggregator faults |
| 3 | The same with a withheld log, a withheld commitment or an old commitment |
| 4 | A 4/4 partition of 8 validators for 50 s (3 epochs of wall time), 3 runs with 9 cheats |
| 3 | One server node faulty for 24 s at a time |
| 3 | Four restarts of the whole cluster |
| 4 | Ledger outages and floods: 2 runs with a stopped server majority, 2 with 9 cheats |

All but the first two had 250 ms blocks, 100 s of load and 1,150 operations/s. 16 of the 41 were in `depth` mode.

| Total | |
| --- | --- |
| Successful operations; saved writes; epochs; faults | 7,959,153; 1,118,894; 298; 577 |
| Cheats by the server: convicted; `unverified` as specified | 117; 3 |
| Missed cheats, false convictions, changed verdicts, lost saved writes | 0, 0, 0, 0 |
| `unverified` epochs without a withholding cheat | 0 |

Three of the 41 failed a check; each passed with the same seed after its fix below. Four more runs were aborted when the machine's
disk filled, and were repeated. In one run, before the completion check existed, 7% of the load was shed at a load average near 250.
The 21 files of `scenarios/cheats/` also passed with a new seed. The last fix, the one for a slow ledger, had only its own failing scenario run again.

## Bugs

| Found by | Bug | Fix and test |
| --- | --- | --- |
| G5 failed, seed 7102 | Under overload the boundary query timed out, and the fallback attested up to 4 times per epoch, adding to the overload | A recent boundary gives the next. `TestScheduleKeepsItsRateWhenTheBoundaryQueryFails`; also in the TypeScript SDK |
| G5 failed, seed 7203 | With half of the slots lost, each announced boundary was early, and a client attested 3 times for one | After one such delay the Go SDK confirms each boundary first. Always confirming would add 3 calls per client to every boundary. `TestScheduleWaitsForTheBoundaryOfASlowLedger` |
| `faults` failed, seed 7115 | A validator that restarted during an injected outage took writes | The injector repeats the outage. It has no test but that scenario |
| A known lead | Full pages of valid entries kept every aggregator lagging, so no verdict ever came | Lag defers an overdue report for at most 4 epochs. `TestEndlessReplayEndsUnverified` |
| A known lead | One validator could report 32 MiB of forged transactions 16 times a second, whose signatures each aggregator checked while holding its core | A size and rate limit per validator. `TestFollowerBoundsALyingValidator` |
| Reading | If a snapshot's source restarted from an old disk after its offer, the follower would apply entries across a gap | The position is checked. `TestEntryAfterAGapIsNotApplied`. No run showed it |
| Reading | The limit of 16,384 connections could not be raised | `max_connections` |

The lag limit is a compromise. A limit of 10 blocks would keep G2's 2 epochs against such a server, but three aggregators that honestly
catch up for 10 s would raise an alarm. Excusing only a node that is busy replaying does not help: a log of identical ticks costs the server
almost nothing. Neither was built. G2's time limit therefore has assumption A6.

No way was found for an honest server to sign two logs, or for a receipt or acknowledgment to precede its sync. That rests on reading and on
SIGKILL; these runs had no power loss.

## Tests that were changed after they failed

| Change | Finding |
| --- | --- |
| G5 allowed any empty attestation within an epoch of another | The first check was wrong, and so was the guessed cause. Of 26 empty attestations, 1 carried views beyond the 16th, 1 came from a cheat's victim, and 24 had one view and came from publishers before their first write, which starts with a version lookup. Each now needs a recorded cause, and the last kind counts toward the rate |
| G7 added the direct lane for ever after one use, and 5 maximal transactions per cheat | The allowances were right in kind and too wide. Now the lane counts only while in use, and evidence once per conviction in that epoch |
| Shed load failed nothing | New check `completion` |
| The deterministic simulator's page limit of 32 entries was removed | Accepted: real pages have over 1,000 entries, and no check or timeout changed. But the model never reports lag, which is where the endless replay hid |
| The 16 MiB test was made serial | Accepted: the same commit split large proposals and removed the test's longer election timeout. The test passed 3 of 3 times under `-race`, and 40 s of real processes with a tenth of the values at 16 MiB had no election after the first |
| `losing_branch_commitment` lost `during_fork`; one aggregator test waits one more block | Accepted from the diffs and the documentation: the cheat now orphans its own block, and the assertions are unchanged |

## Overload

[limits.md](../docs/limits.md#memory-under-overload) has the figures, at 3.5 to 190 times the accepted rate. The first write flood seemed to leak:
687 to 1,149 MiB in 40 s. A replica that held the same entries without the flood showed that all but about 500 MiB was data and caches.
A flooded follower falls behind and answers 503 until it catches up. All 13 epochs of those floods were `consistent`.

## The repeat on commit 58d9a25

A second model that wrote none of the system read the server's later changes: rounds, relayed appends, the neighbor as second verifier,
snapshots without history, backfill, pipelined commits, values in object storage, initial state, retirement, overload, and held ticks.
It found no way to sign two logs or an invalid entry, lose a confirmed write, or stall for good. One weakness is documented and not enforced:
a replica is ready while it backfills, so wiping every server in turn before `missing_entries` is 0 loses the old entries and hashes.

All runs had 250 ms blocks, a retention of 5 s, and 2,000 operations/s for 120 or 135 s. Each kind of node fault hit servers and aggregators at the
same time, with forks, or with validator faults, a flood and an outage. Seed 8105 instead ran `load` at 3,000 operations/s against a devnet, because
a scenario cannot select read replicas: two of them and the leader failed independently. The servers loaded 50 snapshots and finished 28 backfills.
The separate script, extended from the first check, reported a stale read, a lost write and a changed verdict planted in a copy of one history.

| Seed | Finality | Voters + read replicas | Operations | Faults | Cheats with their outcome | Read p50 | Failed checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | quorum | 3 + 3 | 267,980 | 23 | | 12.5 s | G5, G6, G7 |
| 8102 | depth | 5 + 1 | 278,909 | 25 | | 5.1 s | G5 |
| 8103 | quorum | 3 + 1 | 266,933 | 25 | 9 of 9 | 8.9 s | `faults` |
| 8104 | depth | 3 + 3 | 270,366 | 25 | 7 of 9 | 7.6 s | G5, `cheats`, `faults` |
| 8105 | quorum | 3 + 6 | 370,100 | 37 | | 16 ms | none |
| 8106 | depth | 3 + 3 | 250,133 | 21 | 9 of 9 | 13 ms | none |
| 8107 | quorum | 3 + 3 | 250,100 | 20 | | 13 ms | none |
| 8108 | depth | 5 + 1 | 250,100 | 21 | | 8 ms | none |
| 8109 | quorum | 3 + 1 | 250,133 | 21 | 9 of 9 | 6 ms | none |

In total: 2,454,754 operations, 520,263 saved writes and 80 epochs, with no missed cheat, false conviction, changed verdict, lost saved write or
`unverified` epoch, by both checkers.

The first four ran together on 10 shared cores, which overloaded them: up to 5% of the operations did not complete. The other five ran two or three at a
time with new seeds, and replace none of them. The causes of the failures are below; the first has since been fixed, and **the others are not fixed**.

| Failure | Cause |
| --- | --- |
| G6: a verdict in an outage | The recorded interval is wrong. Validators had the outage until slot 328, and the verdict is in slot 330. The injection took 1.3 s, and `injectFault` adds the duration to the time after it |
| G5: several attestations in an epoch | The history has the time of the successful delivery, so a backlog from a time without a quorum looks simultaneous. Dated between their last operation and their delivery, every client's attestations fit one per epoch. The script also counted 29 to 55 empty attestations in each of the four runs, which were not traced, and none in the other five |
| G7: hashes grew from 395 to 1,079 | The late epochs had 36 to 553 direct attestations. G7 exempts them, but its check of growth does not |
| `cheats` | Two of nine did not take effect: their preparing write had an unknown outcome, and its entry was already pruned |
| `faults` | One fork reorganized 4 blocks and not 6; one request to end a partition timed out |

In the overloaded runs, 7 of the 18 scheduled cheats had no later conviction within 2 epochs of wall time (30 s; the longest wait was 49 s).
The built-in G2, which allows for lost slots and a lost aggregator quorum, passed.

### Intermittent test failures

These causes come from reading the tests. None of the failures was reproduced, though delaying one response did produce the last one's extra read.
A second reader found that the replacements keep every assertion about data.

| Test | Cause | Replacement |
| --- | --- | --- |
| Server tests with one request that must succeed | They asserted that it takes under 2 s, and that no election takes 0.8 s | It is repeated after those two errors only |
| `TestLaggingReplicaLoadsSnapshotAfterCompaction` | A briefly isolated follower reports that it serves before it learns how far behind it is | Verification waits for the last signed size |
| `TestNothingIsSignedWithoutSecondRootOrSecondVerification` | An election drops the injected submissions | Both are resent, as their origin would |
| `TestPutRetriesAfterAConflictAndCompareAndSetDoesNot` | A hedged copy of a read was counted as another read | It counts nonces |

Two race-detector processes with about 19 test clusters each, on 4 shared cores, got almost no cluster to serve within 30 s. The default parallelism passed there.
The TypeScript SDK now confirms a delayed boundary as the Go SDK does; its test covers the delay's arithmetic, not a slow ledger.
