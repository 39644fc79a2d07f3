# Aggregators that fall behind

**Decision.** The replay fetches, checks and applies pages concurrently, and has priority over intake during a backlog. Receipts wait for a lagging replay, so that evidence names the missed write, and a node's own lag is not reported as the server's.
This entry describes the first release. Since then the server paces its writes by the replay ([server-cores.md](server-cores.md#backpressure)), receipts overflow to disk ([aggregator-bounds.md](aggregator-bounds.md)),
and lag that the provider causes defers a missing view by at most 8 blocks ([mock-provider.md](mock-provider.md#the-deferral)).

## Problem

At ten times Woodvale's load the audit collapsed (separate-machines.md): verdicts took 171 s, the ledger had 29.7 writes/s, and the evidence of the stale read
did not name the revocation. Under starvation, two restarted aggregators had also reported an honest server `overdue` (independent-check.md).

Everything below was measured on one 32-core machine that other jobs kept at a load average of 40 to 80. Whole-system figures are single runs.

## Evidence that names the missed write

The guess was right. With a replay that had passed the victim's view but not the revocation, the old code posted `key 1 1` after 400 ms
(`TestLaggingReplayNamesTheMissedWrite`). That evidence has the same ID as the one that names the write, so nothing could correct it.

| Option | Result |
| --- | --- |
| A longer timeout | Not built. Any fixed time is too short for some lag, and it delays the naming of every dropped write |
| Keep the receipts for ever | Not built. A write from long after the read would be named as missed |
| **Wait until the replay does not lag and has reached the largest checkpoint known 200 ms after the upload; at most 4 epochs** | Chosen. Evidence without receipts convicts meanwhile, so a server gains no time. Without lag nothing changes |

Reading the code showed two more ways to lose the name. Under lag every view is `unknown`, and the victim competed with all other clients for 50 uploads a second; now
the first attestation of each view gets the request. And receipts on a padded branch were compared only during the first 400 ms (`TestLaggingReplayComparesAPaddedBranchAfterwards`).

Limit, since removed: an aggregator held 16,384 receipts. If it lagged for long and clients uploaded many, a victim's could be evicted before its view conflicted. The conviction then had no name.

## Own lag is not the server's debt

| Case | Before | Now |
| --- | --- | --- |
| A view below the snapshot awaits a proof, on three aggregators | Two epochs `unverified` | Deferred (`TestViewBelowSnapshotIsNotOverdue`) |
| Two aggregators lack entries that the other two hold | 202 `overdue` reports | None: the ledger shows that an honest one has them (`TestLogThatPeersHoldIsNotOverdue`) |
| The process was paused or starved, or has just started | A fetch that timed out counted against the server | A gap of 250 ms between ticks counts as lag (`TestPauseOfTheProcessCountsAsLag`, on a simulated clock only) |

All three share the limit of 4 epochs. Counting any growth of the log as lag was rejected: a server could then defer its verdict with one entry per block.

## Load on the validators

**Wrong guess: the contract state.** It is bounded. But the SDK read it through the posters' follower, whose first answer has every retained block, up to 512, from each of the 31 validators.
Slow servers or aggregators cause a refresh every second in every process, and direct attestations made the blocks larger. Followers that need only the state now ask for no blocks.
That this was the cluster's 20 to 80 MB/s is an inference from the code; one process on a young ledger shows only a little of it.

Direct attestations came from clients that had timed out and would deliver to the aggregators again. The lane now takes 32 in an epoch and then 1 per block, unless the aggregators have
failed to close an epoch: then it keeps its 8 per block. A process also offers at most 8 per block. That limit does nothing for separate phones, whose posts each still cost three validators a few signature checks.

Two of four aggregators paused for 40 s, 2,200 operations/s, 13 validators, old and new at the same time. The three changes were measured only together:

| | Old | New |
| --- | --- | --- |
| Ledger writes/s; in the worst epoch | 10.7; 740 writes | 7.8; 492 writes |
| Validators at the peak | 0.50 cores, 1.0 MB/s | 0.36 cores, 0.6 MB/s |

## The replay

It fetched a page, checked its signatures and applied it, in turn, and intake competed with each step for every core. `BenchmarkReplay`, 300,000 writes of 20,000 publishers, 8 cores,
40 ms per fetch. Each row adds to those above it. The senders and the source share the 8 cores.

| Change | Entries/s alone | Entries/s beside saturated intake | Attestations/s |
| --- | --- | --- | --- |
| Before | 42,600 | 18,900; 19,000; 17,600 | 115,000 to 123,000 |
| Fetch, check and apply three pages at once | 82,900 | 32,300 | 110,000 |
| Intake gets half of the cores during a backlog (dropped) | | 34,500 | 103,000 |
| It gets a quarter | | 52,200 | 66,000 |
| Batches of up to 1,023 attestations, not 511 | | 53,500; 54,300 | 74,000; 76,000 |
| 32,768 expanded keys, not 8,192 | | 62,700; 68,700 | 62,000; 64,000 |
| Batches of up to 1,024 writes, not 256 | 104,900 | 74,500; 77,600 | 67,000; 70,000 |

With 6,000,000 keys the last row gave 78,900 entries/s and 70,700 attestations/s; 10,000,000 were not run. The publishers write in turn, the worst case for a small key cache.
The library took 16 to 20 µs per new key's signature in batches of 127 to 511, and 13 µs from 1,024 on. A batch still starts at 127, because waiting for more would slow a boundary.

Four aggregators pinned to one core, under 5,000 writes and 25,000 reads a second, which is more than they can carry:

| | Old | New |
| --- | --- | --- |
| Largest replay lag | 165,000 entries | 33,000 |
| Write to `saved`, p99 | 92 s | 15.7 s |
| Attestation to conviction | 43 s | 9.9 s |
| Operation to verdict, maximum | 119 s | 97 s |
| Acknowledged in the boundary's 41 s | 41,700 | 33,700 |

The CPU per operation at Woodvale's load has not changed: 33 µs, of which two fifths are the library's signature checks and over a quarter HTTP and TLS.
A third group works (12 aggregators, forks, a kill and a stale read; 9.3 ledger writes/s), but each group replays every write, so it relieves only the intake.

## One slow or lying aggregator

The independent check found two more faults, both with a single faulty aggregator.

**It named the next epoch**, which moved the covering verdict by 30 s. Both SDKs now ask the remaining member about any epoch above the median. If that member is down, such a delivery takes the whole 5 s.

**It answered late**, and stayed in three quarters of a process's quorums, so a boundary took 34 to 38 s. The Go SDK now makes it the spare for 5 s.

| Version | Boundary with the liar | Without it |
| --- | --- | --- |
| No replacement | 34; 38 s, in the check's runs | 2.9; 4.3; 2.7; 3.8 s |
| Slow from 100 ms after the others, for 2 s | 8.1 s; 17.0 s with the ordering below | 6.8 s |
| From 400 ms, for 5 s | 18.9 s | 3.6; 5.6 s |
| Never mark a spare (another run shared the machine) | 6.0 s | 7.1 s |
| **Also order marked nodes by the time of their marks** | 2.5; 5.5 s | 2.8; 2.1; 4.1 s |

The machine's noise is as large as the differences in the last column; the last two figures of its first and last rows alternated. A trace of the marks explained the third row: a spare that had just started was marked with the liar, and among marked nodes the
order was random, so the liar returned.
