# The independent check

**Decision.** A model that did not write the code records clients under faults, and checks that record with its own program.
[The last section](#with-the-commit-log-and-datagrams) is the current check; the others are earlier ones.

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

One node of a `tallyrod devnet` was flooded for 40 s over streams. Each caller repeated a refused call after 250 ms. All 11 nodes
shared 4 cores of a busy 32-core AMD EPYC VM, which kept their capacity low. Resident memory was sampled every 5 s, in one run each.

| Traffic | Callers | Accepted/s | Refused/s | Resident memory, MiB |
| --- | --- | --- | --- | --- |
| Reads of 16 keys | 30,000 | 6,847 | 61,239 | 86 to 122 |
| Reads of a 256 KiB value | 20,000 | 598 | 5,583 | 832 to 1,520, without a trend after 20 s |
| Writes of 1,200 bytes to new keys, for 160 s | 60,000 | 3,435 | 105,375 | peak 1,824; a replica with the same 780,000 entries and no flood had 1,324 |
| Attestations | 150,000 | 34,907 | 89,868 | 296 to 368; it grows with the attestations of an epoch, up to their limit |
| Ledger writes | 10,000 | 209 | 39,061 | 49 to 54 |

The floods ran at 3.5 to 190 times the accepted rate. The first write flood seemed to leak:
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
time with new seeds, and replace none of them. The causes of the failures, as they were understood then, are below. [The last section](#the-starved-runs-again) has the fixes.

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

## The starved runs again

A third model ran the unchanged scenarios of seeds 8101 to 8104, each pinned to two cores of a machine at load averages of 60 to 230. How starved a run was therefore varied,
and the runs show causes, not speeds. Before any change, seed 8104 failed G5, `cheats` and `faults` again, and seed 8102 was stopped 5 minutes after its load with its sessions still ending.

| Symptom | Cause | Fix |
| --- | --- | --- |
| G5: several attestations per epoch | Each retry of the outbox also signed the running session, four times per epoch. The fallback for an unknown boundary did too, once the last known boundary was an epoch old. Both were found by reading; `TestScheduleKeepsItsRateWhateverTheAggregatorsAnswer` has a case for each | A retry only delivers. Both SDKs limit the schedule on their own clock |
| The same | The checker dated an attestation by its successful delivery | It uses the time of signing |
| Empty attestations | Of 12 in seed 8104, 9 carried views beyond the 16th and 3 came from publishers with a write in flight or failed. The histories with 29 to 55 were not kept | Linked views: 0 to 4 per run, all beyond the 16th view |
| Attestations of up to 1,749 bytes | Each concurrent request leaves a view | One proof links them first. At Woodvale's full load the largest of 364,245 had 363 bytes. In the starved runs the proof often misses its 1/16 of an epoch, and 19 to 50% still have 400 bytes or more |
| Cheats without effect | A preparing write timed out | It is repeated |
| Forks of the wrong depth | A validator that took over 1 s to answer counted as down, or had the instruction only after the fork's start, and then extended either branch | The controller waits up to 15 s, and withdraws a late instruction |
| A partition that did not end | The request had a timeout of 2 s, and the node then stayed partitioned | 15 s, unless another fault holds the node |
| A cheat on the winning branch | The fork ran for 13 slots whatever the evidence did | Its last losing block waits for the exposing transaction. All 21 cheat scenarios passed with `during_fork` at a load average near 100 |
| Minutes to recover from an overload | Up to 4,096 deliveries at once all timed out, and each then went to three validators, which took over half of the two cores | Timeouts lower the concurrency. See below |

**The 7 late cheats were a wrong measurement, not lost slots or A6.** The separate script counted from the `cheat` line's `started_ns`, which precedes the cheat's honest preparing writes.
Those compete with the publisher of the hottest key. In the original two runs the simulator's own figure, from the dishonest response, was at most 18.7 s against the limit of 30 s.
In the repeat the preparation took 32 to 117 s, and attestation to conviction 5.2 to 8.0 s. One cheat there did take 31.1 s from its response, in a run that lost up to 65 slots in an epoch.

**Recovery**, seed 8102, after the load had ended. The cores' other load was not controlled:

| Delivery | Runs | From the end of the load to the drain | Validators' CPU in one sample |
| --- | --- | --- | --- |
| 4,096 at once | 3 | 255 s; 340 s, and then G4 and G5 failed on the backlog; stopped after more than 215 s | 115% of a core |
| Limited after timeouts | 2 | under 60 s; 155 s, in the most starved run | 12% |

In one of the slow runs an epoch waited 5 epochs for its verdict. Two aggregators that had restarted from snapshots held over 1,000 old views each from the backlog,
and reported `overdue` for the honest server while they fetched proofs. A third would have made the epoch `unverified`. They hashed each proof once per view; that is now one pass, whose gain was not measured alone.

Seeds 8101, 8103 and 8104 passed every check in their one completed run after the fixes, all before the limit on deliveries.
Seed 8102 passed twice with that limit, once with 79% of the operations completed and once, on the final code, with all. In the run between, with 19% completed, only `faults` failed, on the 3 s timeout below.
An earlier run of it, with only the schedule fixed and 5% completed, failed G4, G5's coverage, `faults` and `expect` (one `unverified` epoch, in an outage).
Runs of it without the limit also failed `faults` because earlier faults still held every server; an injector cannot hit a node that has not recovered.

### Wrong guesses and rejected options

| Idea | Why not |
| --- | --- |
| The fallback alone breaks G5 | The retries did too, and the checker's exemptions for direct attestations and aggregator outages hid them |
| The client's rate was right, and only the dating was wrong | The repeat concluded that from times that it could only bound |
| A strict limit of one attestation per epoch | After an attestation at an unknown time, the next boundary would be missed, and G2's two epochs with it. So a client may be one ahead, but only at a known boundary |
| Split an attestation at two views | It meets 400 bytes by sending more attestations and more bytes |
| Ask the aggregators first for the linking proof | They may not have replayed the newest view, and hedging across all holders adds to an overload |
| Inject a cheat again until it lands on the losing branch | That would hide evidence that is slow |
| A timeout of 15 s in the fork controller is enough | Each call had its own timeout of 3 s. It is now repeated |

### Checks that changed

| Check | Change | Strictness |
| --- | --- | --- |
| G5, rate | By the time of signing. No exemption for direct attestations, aggregator outages, or a scheduled attestation that is delivered at a session's end | A backlog passes; three exemptions are gone |
| G5, empty attestations | A continuation must be signed with its full attestation; an unfinished write must precede the signing | Stricter |
| G7, growth | A late epoch may have 4 writes and 64 hashes more for each direct post in it | Equal without direct posts |
| G7, bound | While the lane is used, the writes that the epoch's hashes fill are allowed too. A full lane of 16-view attestations took 2,575 writes against a limit of 2,520, because the bound left out their cross-checks | Looser only then; the bound on hashes is unchanged |
| `completion` | Left out when its fraction is 0, where it could not fail | Equal |
| `cheats` | An attestation that went to the ledger counted as covered by epoch 0. The cheat now waits for the real epoch. `stall_victim`'s time runs from the signing, not the acknowledgment | Corrected |
| Rates and costs in the report | Only operations that returned during the load | Lower for an overloaded run |

A fourth model reviewed these changes by reading, and accepted all but two allowances of G7. One direct post admitted the cross-check writes of any number of hashes, up to 5 times the limit;
each post now admits those of 64. The growth check counted posts that the full lane cannot have taken; it now counts at most 8 per block. Both have a planted violation in `TestOutageAndCostChecks`.
It also found that with 64 uncovered attestations in the outbox, `Attest` and `Close` returned no error without attesting the session, which a client without a store then lost (`TestFullOutboxNeverDropsASession`).

Two checks stay weak. G4 requires only as many bundled attestations as were acknowledged, though each is normally in three bundles, because one is all that the quorums guarantee.
G5 lets one failed write explain every later empty attestation of its client, within the rate.

### Tests

The tests of `cmd/tallyrod` passed on two contended cores and left nothing in their temporary directory; the four directories found in `/tmp` have one modification time, so a killed test process is the likely source.
`TestReplaceNodesUnderLoad`, the demo and the combined cheats passed on one core, and with all their processes stopped for 2 or 3 s every few seconds. Their assertions are unchanged.
`TestReplaceNodesUnderLoad` still requires every operation to complete, so a stall beyond the SDK's timeout of 10 s would fail it.

`ae44953` and `testutil.ReserveAddress` were read and accepted. The first only delays a cheat until its precondition holds. The second reserves a port among tests, not against other programs.

## Full load on commit 563b056

Another model that wrote none of the system ran Woodvale's 64,000 operations/s on an otherwise idle 32-core VM, once per seed. The promises are G1 to G7.
Each history went through `simulate`'s checks and a new script that shares no code with them and covers G1 to G6. The script used one core during the second and third runs.
It reported a stale read, a lost write, an early `saved`, a changed verdict and a false conviction planted in a copy of a small history.

| | Seed 9301 | Seed 9302 | Seed 9303 |
| --- | --- | --- | --- |
| Load, validators, finality, transport | 570 s, 31, `quorum`, HTTP | 150 s, 7, `quorum`, HTTP | 130 s, 7, `depth`, `stream` |
| Injected | The 26 faults of `woodvale-faults.yaml`, at 0.9 of their start times | 33 cheats of 8 kinds, 24 of them in 4 forks of 6 blocks; 2 kills of the leader | With a retention of 10 s: empty disks on two leaders in turn and an aggregator, a kill of the leader, 4 forks, a restart of every node |
| Completed | All 36,480,000 | All 9,600,000 | All 8,320,000 |
| Saved writes, with the preload; lost | 3,282,000; 0 | 1,602,063; 0 | 1,522,000; 0 |
| Epochs | 19 `consistent` | 1 `consistent`, 5 `convicted` | 5 `consistent` |
| Attestation to conviction, p99 | | 12.7 s; all 33 convicted | |
| Write to `saved`, p99 | 24.2 s, with a 20 s ledger outage | 14.5 s | 15.0 s |
| Operation to verdict, maximum | 50.0 s | 50.5 s | 57.7 s |
| Longest time without a read or a write | 6.7 s, at the restart of every node | 0.71 s | 5.7 s, at the restart |
| Read p50; p99 | 9.1; 4,345 ms | 8.9; 280 ms | 10.0; 5,100 ms |
| Ledger writes/s | 18.4, with a flood | 6.1 | 5.8 |
| Failed checks | none | none | `faults` |

Neither checker found a violation of a guarantee. Seed 9303's schedule was wrong: the restart killed the validators 5 s into the last fork, so the injector could not
confirm that fork. The run was not repeated. The restart also hit a boundary, where 1,280 attestations got no acknowledgment; G5 still passed.

The three wiped servers each loaded a snapshot that matched an audited root. In seed 9301 the wiped aggregator was ready 37 s after its start.
These runs had no power loss, read replica, five voters, lying aggregator, withholding cheat or TypeScript client, and the script trusts the simulator's record.

## The final check

Another model that wrote none of the system checked it twice: while it could still be fixed, and then at commit `6470612`. Every run is listed.
Each history went through the product's checks and through a new program that shares no code with them. That program reported each of nine violations planted in a copy of a small
history: a stale read, a lost write, a forged value, an early `saved`, a changed verdict, a false conviction, a `consistent` epoch over a cheat, a missing conviction and a missing attestation.
It also times the verdict of every attested operation, where G2 times only violations. That found one of the two bugs.

Where a row says TypeScript, three writers and three readers of that SDK ran beside the load with durable stores, on six shared keys and the hottest key of the load.
Their process was killed every 41 s, or lost power with its machine. Their operations went into the second program, and their attestations' counts were compared with their operations.

### Promises

| Promise | Source | Checked by |
| --- | --- | --- |
| A write is `saved` only under a commitment k blocks deep, and is then never lost. A receipted write is never silently dropped | Requirements, G1 | Both checkers |
| An honest server gives no stale read, no unwritten value and no response that fails verification | G2, G3 | Both |
| A stale read or reordering among attesting clients has a final verdict within 2 epochs, and no later epoch is `consistent` | Requirements, G2 | Both |
| Evidence and verdicts verify offline | Requirements, README | `tallyrod verify` on every exported file |
| An honest server is never convicted, and a fault of one server node causes no `unverified` epoch | Requirements, G3 | Both; the runs' `expect` |
| A server that withholds its log or commitments gets `unverified`, not `convicted` | README, G2 | Both |
| A final verdict never changes, and a conviction is permanent | Requirements, G4 | Both, over every validator's reports |
| Orphaned transactions are posted again, with no client online | Requirements, G4 | The product's checker; the cheats on losing branches |
| A client is online only for its operations and one attestation | Requirements, G5 | Coverage by both, the rate by the product's |
| No verdict is guessed during a ledger outage | Requirements, G6 | Both |
| Audit work does not grow, and fits the ledger's 200 writes/s | Requirements, G7 | The product's checker |
| 3 voters tolerate one fault and 5 two; an empty or old disk catches up; a full disk loses nothing; service resumes after every node restarts | [runbook.md](../docs/runbook.md#server-not-serving) | Completion and the checks above, under those faults |
| One faulty aggregator of four changes no verdict and keeps G2's deadline | README, A4 | Both, with a lying or omitting aggregator |
| An SDK's outbox and session outlast a crash | The SDK pages | TypeScript only; the simulated Go clients have no store |

Not checked here: the gateway, mirror, import, migration, object storage, replacement of nodes, browsers, and the refusals in [limits.md](../docs/limits.md).
Both checkers trust the load generator's record.

### Power loss on separate machines, commit 70b15c5

Fifteen VMs: 5 servers (4 cores each), 4 aggregators (2), 7 validators on 4 machines (1) and 2 load shards (8), at 64,000 operations/s over `stream`, with TypeScript.
A power loss killed a machine's processes and dropped its unsynced writes. They were started again 3 or 4 s later. Each run had three 6-block forks.

| | Seed 11201 | Seed 11202 |
| --- | --- | --- |
| Servers; load | 3 voters and 2 read replicas; 225 s | 5 voters, disks limited to 3,000 operations/s; 170 s |
| Power losses, in order | Each voter, a read replica, all servers, 2 aggregators in turn, all aggregators, 2 validator machines in turn, all validators, every node twice | Each voter, all servers, 2 aggregators in turn, every node, all aggregators |
| Stale reads, 1 s apart across the last power loss | 8, all convicted within 14.7 s | 8, all within 6.9 s |
| Completed | 99.6% of 14,400,000 | 98.9% of 10,880,000 |
| Saved writes, with the preload; lost | 1,903,985; 0 | 1,683,628; 0 |
| Operation to verdict, maximum | 58.5 s | 52.5 s |
| Longest time without an operation | 10.9 s | 12.1 s |
| Violations | none | none |

A server with 1,000,000 keys took 4 to 7 s after a power loss before it listened, which is most of those gaps.

### The first pass, on one shared machine

| Seed, commit | Operations/s | Schedule | Result |
| --- | --- | --- | --- |
| 11101, `70b15c5` | 64,000 | 5 voters and 2 read replicas, six kinds of fault on two at a time, a lying aggregator | **Bug 1.** `faults` failed too: a cluster cannot restart while a cheat replaces an aggregator. Validation now refuses that schedule |
| 11102, `05d6931` | 6,400 | 3 read replicas, an omitting aggregator, a withheld log, 5 faults, TypeScript | Passed, but see below |
| 11103, `05d6931` | 3,200 | 5 voters, `depth`, withheld commitments, 6 faults with a restart of every node, TypeScript | The same |
| 11104, `05d6931` | 3,200 | 3 read replicas, a lying aggregator, 24 cheats, 5 faults, TypeScript | The product's checks passed. **Bug 2** |
| 11105, `05d6931` | 640 | A lying aggregator, a 1 s pause at the end, TypeScript | Bug 2 again: 75.5 s. At `90be3eb`, with the fix: 45.5 s |
| 11106, `99b9e3d` | 64,000 | 2 read replicas, 10 faults with a kill of three servers and a restart of every node, 10 stale reads, TypeScript | Passed |
| 11107, `8631dfc` | 3,200 | Empty disks on two of three voters at once, four times | Passed, which timing decides: the third may lack the last signed batch. A5 now says so |
| 11108, `8631dfc` | 3,200 | `depth`, with a partition of 3 of 7 validators for 15 s among other faults and cheats | **The two sides reported one verdict in different blocks.** The minority halted with its alarm, which ended the run. Such a fork is deeper than k, outside A3 |
| The same in `quorum` mode | 3,200 | The whole schedule: also an outage, a flood, 2 and then 4 aggregators killed, 9 cheats, TypeScript | Passed, through a reorganization of 14 blocks |
| 11111, `90be3eb` | 10,000 | 7,000 writes/s with values up to 1 MiB, 3 read replicas, 5 faults of the leader | Passed |

In 11102 and 11103 the second program reported six TypeScript keys as not read back. Its driver had waited for `saved`, which withholding prevents, until the cluster stopped; those keys
are unchecked there. Four small runs only tested the scripts, and passed.

| Bug | Cause | Fix |
| --- | --- | --- |
| 1. With one slow aggregator a boundary took 34 and 38 s, and a verdict up to 107 s | Three deliveries in four kept it in their quorum and waited up to 1.7 s, because it still answered other calls. A process with a bounded number of deliveries in flight then managed 3,000 a second | `361a869`: a slow aggregator becomes the spare |
| 2. One lying aggregator delayed the covering verdict to 76 s, past G2's two epochs | An acknowledgment one epoch above the median was accepted, and set the covering epoch | `6669f55`: both SDKs replace any above the median |

The changed TypeScript test of a full outbox (`2d0afff`) was read and accepted: it holds the ledger's final state still while the audit is down, and keeps every assertion.

### The second pass, commit 6470612

One 32-core VM at 64,000 operations/s, once per seed, with the default tick and no priority. Another job used about 3 cores during the first two runs.
Compressing the history and checking the previous run, at low priority, also took CPU. So the latencies are not those of an idle machine.

| Seed | Load | Schedule |
| --- | --- | --- |
| 12101 | 660 s, 31 validators, HTTP | `woodvale-faults.yaml` unchanged: 26 faults. The TypeScript driver misread the duration and sent no traffic |
| 12103 | 315 s, 31 validators, HTTP | `woodvale-cheats-forks.yaml` with a fork every 15 s: 100 cheats in 20 forks of 6 blocks |
| 12104 | 130 s, `stream`, 5 voters and a read replica, retention 10 s | A lying aggregator throughout; kill, empty disk, partition, pause and full disk on two servers at a time; 2 forks; then 18 cheats of 9 kinds, with a kill of the leader and of 2 validators; TypeScript |
| 12105 | 130 s, `stream`, `depth`, retention 10 s | Seed 9303's schedule, with its last fork at 98 s so that it ends before the restart of every node; TypeScript |
| 12106 | 90 s, `stream`, 3 read replicas, 7,000 of the operations/s writes, values up to 1 MiB | An omitting aggregator throughout; two kills, a partition, an empty disk and a pause of the leader; the log withheld from 68 s; TypeScript |
| 12102 | 125 s, HTTP | `woodvale-cheats.yaml` with one cheat a second: 100 cheats |

| | 12101 | 12103 | 12104 | 12105 | 12106 | 12102 |
| --- | --- | --- | --- | --- | --- | --- |
| Completed, all that were offered | 42,240,000 | 20,160,000 | 8,320,000 | 8,320,000 | 5,760,000 | 8,000,000 |
| Saved writes, with the preload; none lost | 3,642,000 | 2,262,160 | 1,523,769 | 1,523,667 | 1,472,860 | 1,502,160 |
| Epochs `consistent`; `convicted`; `unverified` | 23; 0; 0 | 0; 10; 0 | 3; 2; 0 | 5; 0; 0 | 3; 0; 3 | 0; 5; 0 |
| Cheats convicted | | 100 of 100 | 18 of 18 | | | 100 of 100 |
| Attestation to conviction, p99, s | | 12.99 | 8.5 | | | 6.73 |
| Write to `saved`, p99, s | 23.3 | 15.0 | 12.0 | 15.2 | 9.1 | 8.6 |
| Operation to verdict, maximum, s | 49.5 | 56.5 | 48.0 | 52.0 | **74.4** | 44.5 |
| Longest time without an operation, s | 7.8 | 0.19 | 0.61 | 7.3 | 0.68 | 0.03 |
| Read p50; p99, ms | 11.0; 7,583 | 11.1; 104 | 9.9; 403 | 9.8; 6,728 | 11.6; 477 | 8.7; 38 |
| Write receipt p99, ms | 4,412 | 88 | 394 | 6,879 | 515 | 41 |
| Slowest boundary, s | 6.0 | 4.1 | 2.8 | 2.6 | **26.1** | 2.2 |
| Ledger writes/s | 17.0 | 6.2 | 5.8 | 5.1 | 4.7 | 10.0 |

Every check of the product passed, the second program found no violation, and `tallyrod verify` accepted every file. Each of the 218 convictions names a key.

In seed 12106, 155,067 operations got their `unverified` verdict after more than two epochs. Once the log was withheld, each acknowledgment took about 280 ms, because an aggregator waits 250 ms
for an unknown view. The generator has 960 attestations in flight, so the boundary overran its window. Separate clients share no such limit, but a process with many identities can meet one.
The withholding itself had its final `unverified` verdict after 31 s. This is not fixed.

All 21 files of `scenarios/cheats/` passed both checkers with seeds 12201 to 12221. The deterministic simulator passed seeds 12,000,000 to 12,019,999; a first attempt at that batch
hit a time limit of 240 s before it printed a result.

**Power loss was not repeated at `6470612`.** Since `70b15c5` the Raft log is written with direct I/O (`f6f0e74`) and Pebble's manifest is synced differently (`4944b55`).
Both had kills and full disks in this pass, but a kill keeps the page cache and so does not test their syncs.

## Power loss at `6470612`

A second checker ran the prepared schedule once (seed 12301), because the Raft log had moved to direct I/O: 15 machines, 3 voters, 2 read replicas, 4 aggregators, 7 validators, 2 shards and
TypeScript clients, at 64,000 operations/s for 230 s with three forks of 6 blocks. Power was cut on each server, all servers, two aggregators singly, all aggregators, two validator machines singly,
all validators, and twice on every node within 1.8 s. Before the check, the recorded fault windows were moved 1 s earlier and the second read replica's was added.

Neither program reported a failure. Of 14,720,000 operations, 14,546,635 completed, 127,341 were shed and 46,024 had an unknown outcome; `completion` is not checked for shards. None of 1,923,504 saved writes
was lost. All 8 cheats were convicted within 13.8 s, and all 20 exported files verified. The longest gap was 11.8 s and the slowest verdict 55.0 s.

## With confirmation and edges

The new program uses only Go's standard library, and checked 87 million operations in under a minute on 8 cores. It reported each of 18 violations planted in copies of one history.
Beside the load, three TypeScript writers, three TypeScript readers (one per policy) and two readers of a gateway used six shared keys and the load's two hottest. Clocks were set before each run, and the tolerance between processes was 10 ms.

| Promise | Rule |
| --- | --- |
| An honest log is linearizable; G8 | Per key: no version goes back in real time, has two values or two writers, or has a value that nobody had written. Once for all but the victims, and once for all confirmed calls |
| G1 | Every receipted write is settled, `saved` only k blocks after a commitment that covers it, and read back |
| G2 | Every cheat has a conviction, no later epoch is `consistent`, and every operation has a verdict within 60 s, unless its session was abandoned or only the next session delivered its attestation |
| G3 | No conviction, `unverified` epoch or rejected response without a cheat |
| G4 | All reports of a record agree, and none precedes depth k |
| G5, G7 | Every operation is attested or abandoned, at the schedule's rate; an epoch fits the ledger's capacity |
| G9 | No call that started after a final conviction is confirmed |

Not checked: G6, since no run had a ledger outage; G7's growth; G9 between the evidence and its finality, and for a retirement; order across keys; offline verification; cheats other than stale reads;
lying aggregators; full disks; `depth` mode; object storage; browsers; and the attestations of the TypeScript and gateway clients. `tallyrod check` did not run on these histories.

### Runs

Each had `woodvale-phones.yaml`'s 64,000 operations/s from 108,000 independent clients in 24 processes, with 5 voters, 8 edges, 4 aggregators and 7 validators on a machine each. Run 5 had shared streams and only Go clients.
**No run had a stale read outside a cheat, a lost saved write, a false conviction, an `unverified` epoch or a changed verdict.** Four missed the 60 s of G2.

| Run, commit | Faults | Completed of offered | Saved writes | Operations with a late verdict; the slowest |
| --- | --- | --- | --- | --- |
| 1, `5f3eacb` | The leader delayed, killed, paused and restarted; an aggregator and an edge killed | All 6,400,000 | 1,403,414 | 58; 105 s |
| 2, `5f3eacb` | Power loss of single nodes and of all but the edges, one-way and partial partitions, slow, old and empty disks, pauses, clock steps of one and all validators, 3 forks | 21,056,544 of 21,120,000 | 2,325,481 | 17,336; 105 s |
| 3, `a12cf4d` | An aggregator and a server replaced, 6 cheats with kills, then a migration | **4,139,850 of 9,600,000** | 1,603,787 | 8,577; 90 s |
| 4, before `2601b37` | The replacements and a cheat, with the first fix below | All 8,000,000 | 1,503,530 | 0; 45 s |
| 5, before `6417c6c` | 50 cheats; twice the leader, an aggregator and 2 validators killed together | All 3,840,000 | 1,242,100 | 0; 58 s |
| 6, `6417c6c` | The replacements, a partial partition during the hand-over, a fork, power loss of all but the edges, a cheat | 11,726,197 of 11,840,000 | 1,743,283 | 7,329; 107 s |
| 7, `1f00f26` | An aggregator replaced; the leader slow on disk, wiped and paused; a fork; a step of all validators' clocks; 2 power losses; an edge killed; a cheat | All 8,960,000 | 1,563,870 | 0; 49 s |

Runs 1 and 2 still counted attestations that the next session delivered. Run 2 also flagged the rate of 77 clients; the one that I read had such an attestation, for which the generator recorded an invalid time.
The one late operation that I read in each of runs 2 and 6 came just before the 13 s in which every node was down. The others were not traced.
A first attempt at run 5 was abandoned without the cheating process's history, because `load` served its cheats one after another, 7 in 170 s. It now starts each on time.

| Event | Longest time without a read | Afterwards |
| --- | --- | --- |
| The leader is killed (runs 1, 5, 7) | 224 to 257 ms; 616 ms once in the abandoned attempt | |
| It is paused (1, 7); restarted by SIGTERM (1) | 241 and 244 ms; under 50 ms | |
| Its packets are delayed by 200 ms (1) | 194 ms | It handed over. Read p99 was above twice the usual 80 ms for about 4.5 s |
| Its disk does 20 operations a second (7) | 136 ms | It handed over. Read p99 1.2 s, and usual within about 4 s |
| A replica starts with its own, an old or an empty disk | | Ready in 3 to 9 s, 20 s and 30 s |
| The 50 cheats of run 5 | | Convicted after 7.4 to 10.6 s |
| One cheat among independent clients (4, 6, 7) | | 6.4, 6.4 and 6.9 s. In the overload of run 3, one of six took **51 s** |

### Findings

**The late verdicts after a power loss were of sessions that had closed during it.** Two runs on one machine, with 720 independent clients and every node down for 13 s, reproduced them: 144 and 1,289 operations, up to 119 s.
The two clients that were read in full could not deliver their attestation, stored it and went offline, and their next session delivered it about 55 s later. Every late operation had that gap, and all but one were confirmed.
The generator had recorded the time of delivery as the time of signing, which hid the cause. The history now marks such an attestation as `restored`.

**A new configuration nearly stopped the service.** In run 3 it fell to between 8,000 and 49,000 operations/s at the hand-over, and did not recover. Every client's stored status lacked the new configuration, so each rejected the provider's confirmations,
connected to the aggregators and validators, and then lost its list of edges. The tests had shared connections, where that happens once per process.

| Change | Result |
| --- | --- |
| The provider relays the status proof, and the client keeps its edges (run 4) | Nothing shed, but 10 s with a median latency of 3 s. The relays switched to the new configuration a window before the aggregators did, and failed 97,000 boundary queries |
| The relays switch with the aggregators (run 7) | Read p99 2 s in the worst 3 s, and above 300 ms for 18 s; 8,489 operations unconfirmed. Cosigning still pauses at the hand-over |

Adopting any proven configuration was rejected, because a provider could show one that has since been replaced and corrupted. The client therefore requires 2f + 1 known members, so that each quorum has one honest known member where it had f + 1.
The TypeScript SDK does not ask the provider. This fix was written by the checker, and nobody else has reviewed it.

**Any loss of the provider's confirmations sends every client to the aggregators.** In run 2, three servers were cut off from two aggregators for 8 s. The service fell to 11,000 operations/s, and the backlog lasted 13 s longer.
With a follower streaming for the leader, a similar partition in run 6 left 51,000. The [limit on handshakes](separate-machines.md#the-bottlenecks) remains.

**`migrate` failed with two edges**, after it had retired the log. That was already fixed in a later commit, whose rerun resumed it. An export of the successor then had every saved write of run 3, and the TypeScript clients and the gateway followed.

### Upgrade and key rotation

Both ran on one machine with 4 validators, 3 voters and 4 aggregators. The release's load generator (1,800 operations/s), TypeScript SDK, gateway, mirror and `verdicts --follow` ran while each node was upgraded from `ec8cefd` in the manual's order,
once to `f153d65` and once to `6417c6c`. Each time all 234,000 operations completed, both checkers passed, all 5 epochs were `consistent`, and both binaries listed the same verdicts. The longest gaps were 0.44 and 0.49 s.

| Rotation with 20,000 keys and a mirror, s | Release | `f153d65` | `6417c6c` |
| --- | --- | --- | --- |
| From `migrate` to a new client's write | 15.0, 14.6, 14.6 | 14.9, 13.9, 14.5 | 14.0 |
| Pause of a running TypeScript writer | 13.9 to 14.6 | 18.0 to 21.9 | 13.8 to 14.3 |
| Pause of a reader; under `require` | 7.2 to 7.8 | 7.0 to 7.6; 14 | 7.1; 13.6 |

At `f153d65` new writes waited behind the resubmitted writes of their key, which were settled one at a time. The SDK now settles them together.

## With the commit log and datagrams

A further model reviewed the changes since `69fbf9a` and extended the previous section's program. A second program verifies verdict files and bundle proofs, and was written from `docs/ledger.md` and `docs/protocol.md`.
Together they reported each of 36 planted violations. The last commit checked is `7487632`.

| Promise | Added rule |
| --- | --- |
| Order across keys | The log positions of the TypeScript clients' calls follow real time, and each read is the state at its position |
| G5 for TypeScript and the gateway | Each TypeScript attestation is proven in a bundle of its epoch's verdict. One operation of the gateway is proven with `attestation prove` |
| G7 | An epoch's cost does not double without direct attestations |
| G8 without an attestation | A confirmed call that its session did not attest is under a verdict within 2 epochs |
| G9 | No call is confirmed that started after two aggregators showed the suspension `evidence` or `retired` |
| Offline verification | Every record's finality proof, and the evidence of each equivocation. Of other evidence, only the signatures |

### Full load

Each run had 64,000 operations/s from 108,000 independent clients, with TypeScript clients and a gateway. The 5 voters, 8 edges, 4 aggregators and 7 validators had a machine each.
*Faults* were kills, pauses, old, empty and slow disks, clock steps, delay, loss, one-way and partial partitions, 3 forks, a ledger outage, withheld confirmations, and power loss of three nodes and then of all.
*Cheats* were the replacement of an aggregator and a server, then 9 cheats of 8 kinds with a fork, and a migration after the load.

**No run had a stale read outside a cheat, a lost saved write, a false conviction, a wrong confirmation, an `unverified` epoch or a changed verdict.** Both cheat runs missed the 60 s of G2.

| Run, commit | Completed of offered | Saved writes | Late operations; slowest verdict | Cheat to conviction; in a fork |
| --- | --- | --- | --- | --- |
| Faults, `64e0efa` | 19,840,193 of 21,120,000 | 2,292,441 | 0; 57.7 s | |
| Faults, `47c08ae` | 20,637,625 of 21,120,000 | 2,315,292 | 0; 52.2 s | |
| Cheats, `a307b82` with the change of `c606311` | 10,676,428 of 10,880,000 | 1,683,131 | **10,048; 77.8 s** | at most 9.8 s; 13.3 s |
| Cheats, `7487632` | 10,859,951 of 10,880,000 | 1,683,020 | **477; 77.8 s** | at most 9.0 s; 13.7 s |

- The late operations were attested after the first cheat. Every client then goes to the aggregators, and the simulated ones keep running: the median read took 7 to 24 s, and attestations missed their window. The conviction was final long before those verdicts.
- The 1.4 million confirmed calls that their session did not attest, or attested late, were under a verdict within 45.4 s.
- After the power loss of all nodes, nothing was served for 17 and 19 s. Apart from that, the second fault run's longest gap was 0.3 s. Withholding the confirmations for 5 s raised the median read to 2.8 and 3.7 s.
- In the first fault run, my script restarted a wiped server before its port was free. It stayed down, so the faults of two more servers lost the majority. G7's rule flagged two epochs there, which followed 4,084 direct attestations.
- An export of the first successor had every saved write. Its aggregators were suspended as `overdue` for 20 to 28 s just after their start, so `require` failed meanwhile. Which item was overdue was not recorded, nor were the successor's verdicts.
- In the last run the new server did not become ready, and the machines were gone before I had its log or the successor's export. A local repeat did the same, because my script had left the previous run's server on that port.

### Small clusters

| Run | Result |
| --- | --- |
| Upgrade from `ec8cefd` with the release's load generator, TypeScript SDK, gateway, mirror and `verdicts --follow`, and values of up to 2 MB. One node of each role was killed. In the last run, on `7487632`, a released server and a new one also loaded snapshots | All 234,000 operations completed, every epoch was `consistent`, both binaries listed the same verdicts, and three exports were equal. So it was on three earlier commits |
| The 23 cheat scenarios, and a lying aggregator with a split view during a ledger outage of 35 s | All passed on `7487632` |
| `depth` mode, SeaweedFS, Chromium and Firefox, with full, old and empty disks and a restart of every node | On `7487632`, only verdicts of up to 62.5 s, across the time for which all aggregators or all nodes were down |
| 27 epochs of load | 132 to 141 ledger writes in each whole one after the first |
| Key rotation with TypeScript clients and a gateway | G9 held, and no write was lost |
| Really full disks on all servers and all aggregators, and three power losses, on 8 machines (`40bda90`) | None of 922,568 saved writes lost. Verdicts took up to 74.8 s, because the aggregators were down at a boundary |

One batch of these on `47c08ae` ran all at once on an overloaded machine. The upgrade, the `depth` run and four scenarios failed it with lost load or late verdicts, and were repeated with fewer at a time.
In that batch the lying aggregator got a covering epoch of 1,001 accepted, which the protocol allows when another member does not answer. One independent client failed the product's G5 by 0.1 s, which was not traced.

### Findings

| Found by | Defect | Fix |
| --- | --- | --- |
| Rejected responses of an honest server | After a canceled call, pipelined calls without TLS got each other's responses | `be5be32`. `tallyrod check` had passed those runs, and no longer does |
| Reading, then a test | A crash during a rotation step could make a later read report a corrupt store | `86e33ce` |
| Reading | A provider that floods the aggregators could keep attestations from the ledger | `7ce5aba` |
| Full disks | A node panicked when it started on one | `aa0cf60` |
| A short retention | `attestation prove` waited 5 minutes for an expired attestation | `a704ba2` |
| Two paused aggregators | The generator counted late ends of sessions toward G5's rate: 75 clients failed, and none afterwards | `c606311` |
| A new test of repeated power losses, which passed 300 seeds | The crash tests could deadlock in Pebble's in-memory file system | `8dd6e4d` |
| Key rotation | The old log's last epoch gets no verdict once the aggregators have moved | Not fixed; G2 now says so |

Changed tests that are weaker than before:
- `TestLeadDoesNotCirculateWithAFullUplink` allows 1 or 5 changes of leader instead of none.
- `TestBatchProvesViewsOfAnyAge` has views only at ticks.
- `TestScheduleAttestsAtTheRelayedOrDirectBoundary` bounds the sum of two delays.
- The mock provider's case of an echo without an answer was narrowed after it missed 10 s with the validators' datagrams dropped too.

**Not checked:** a migration under load; the fault run on `7487632`, which adds one audit rule to `47c08ae`; `depth` mode, object storage, browsers, full disks, lying aggregators and withheld logs at full load;
G9's rule for a session's first call; further aggregator groups and read replicas; Android, iOS, macOS and AWS. The review covered the storage, audit, signing and client changes, and little of admission and fair shares.

### The README's commands on 2 cores

Three fresh clones ran at once, each pinned to 2 cores of a machine that other jobs saturated. Twice the demo took 285 and 281 s with its build, and the tests passed in 729 and 724 s.
Beside two busy loops the demo passed in 466 s, but **the tests failed**: `TestLoadAndCheck`, `TestClientCommands` and `TestEmptyNodesStartAfterPruning` timed out in calls, and `cmd/tallyrod` exceeded its 10 minutes.
On two otherwise idle cores with the busy loops, `TestClientCommands` failed again at `28a7ee6`, at the same read of a large value: the replica reached no leader. Not traced or fixed; the shorter election timeouts are the first suspect.
