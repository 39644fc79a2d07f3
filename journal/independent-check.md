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
