# The latency and CPU of confirmation

**Decision.** Every session attests at its own offset after a boundary. A relayed batch is verified and acknowledged as one unit. Streams between nodes never pause.
Entries are not streamed before their tick is signed.

Unless stated, a figure is from `tallyrod simulate` with Woodvale's load, shared connections, `attest: on_close`, 31 validators and default settings, on an otherwise idle 32-core virtual machine.
"Withheld" is the core-seconds for which its host kept it waiting. Most changes were measured only together, and in one run each.

## Problem

Read p99 was 1.1 to 2 s in `woodvale-cheats.yaml`, and 78 ms with a dead aggregator. A confirmation took 6.7 ms against a roofline of 1.9. The nodes used 30% more CPU than the first release.

## The slow seconds

The report's timeline, the generator's `gctrace` and the ledger's height were compared second by second. All three causes were in the clients' process, where calls *started* up to 190 ms late.

| Cause | Evidence | Change | Afterwards |
| --- | --- | --- | --- |
| Only confirmed sessions spread their attestations, and a convicted log confirms none | The first release spreads none, and has a p99 of 350 to 560 ms at every boundary | Sessions on a log known to be invalid use 4 s too, and other unconfirmed ones 1 s | The 5 s of such a boundary had a p99 of 342 ms |
| Every session's timer fired at the boundary, only to compute its offset: 108,000 goroutines at one instant | Only the boundary's first second was slow, with maxima of 205, 245 and 345 ms | The timer is set to the offset | 28 to 33 ms for the 5 s of a boundary on a quiet host |
| The generator's garbage collection scans 300,000 clients for 140 to 200 ms, every 21 s | 15,000 to 25,000 reads over 20 ms in each such second | A confirmation's statement is encoded once (it was a sixth of the garbage), and a single load process uses up to a quarter of the memory | With 128 GB, a collection every 52 s after a conviction and less often before |

The last change only makes an artifact of the generator rarer. The first release's generator does not have it.

**Wrong guesses.** I suspected the relay and the aggregators' lock. After the first fix I took the remaining spike for the attestations' own CPU, until the timeline showed that it ended after one of their four seconds.

What remains in `woodvale-cheats.yaml` (p99 84.9 and 84.2 ms) is two events. At the first cheat the aggregators stop cosigning, so the servers hold 250 ms of responses and their clients then
go to the aggregators: 55,000 reads took over 20 ms, and the slowest 417. The other is one collection of 380 ms, since the live heap has grown from 1.4 to 3.9 GB. The other 5 s intervals of the second run had 23 to 28 ms, and one 50.

## Stages of a confirmation

Temporary timestamps in each process gave these medians on a machine with other work, in ms after the leader's signature.

| Load | Page encoded | Received | Signatures and trie | Synced | Answered | Third answer | Released |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Woodvale's, saturated machine, before | 0.38 | 1.94 | 4.05 | 6.29 | 7.37 | 8.99 | 9.68 |
| A fifth of that, afterwards | 0.20 | 0.63 | 1.12 | 2.02 | 2.18 | 2.57 | 2.94 |

The stream's bytes made the aggregator's poller count as busy, so that it slept for 1 ms and the timer slack between rounds. Both writers also slept after each write. Neither applies to nodes now.
The leader no longer verifies the fourth cosignature, and a commit of attestations holds the aggregator's core for 256 at a time.
With the store's new commit log, `tallyrod_server_confirmation_duration_seconds` fell from 6.7 to between 4.1 and 4.6 ms.

**Streaming entries early was not built.** Its gain cannot exceed that of checking no signature at all, so I measured such a build: 3.04 and 3.25 ms against 4.14 and 4.36.
That 1.1 ms of a 15 ms read would take a second message to each aggregator in every tick, an estimated 1.2 µs per operation, and CPU is the nearer target.
The largest remaining stage is the sync, which appends to a file. The Raft log overwrites zeros, for 220 µs of CPU against 360; that was not tried for the commit log.

## CPU

Both commits ran at the same time with profiles, at 30,000 reads and 4,000 writes a second, after the relay's change. Figures are seconds of samples.

| | `ec8cefd` | With confirmation |
| --- | --- | --- |
| Servers | 80.0 | 103.8 |
| Their client connections, which now carry the attestations and hold each request longer | 33.7 | 41.9 |
| The stream to the aggregators and the announcements, without the responses that they release | | About 3.5 |
| The scheduler; allocation; the Raft log's sync | 3.9; 4.0; 2.0 | 5.5; 5.4; 3.0 |
| Aggregators | 58.8 | 57.2 |
| Their pollers; the log's sync | 15.2; 1.1 | 1.1; 6.6 |

No function dominates the servers' increase. The lines that grew are first accesses to a connection's state, so presumably cache misses.

| Change | Gain |
| --- | --- |
| The aggregator signs a relayed batch as one tree and sends no paths; the relay verifies one signature per member. With the streams' changes and validators that send inline | All nodes 107.0 µs against the release's 92.6, and 101.6 against 92.3 with `attest: epoch_boundary` |
| Huge pages for the heap, and relayed batches of 128 or 100 ms | Relative to the clients' CPU in three pairs on a noisy host: servers -2 to -4%, aggregators -6 to -14% |
| Heartbeats between nodes every 2 s, aligned, and not after other frames | They were about a quarter of the validators' profile. Validators: 9.8, 9.2 and 8.6 µs against the release's 11.4, 10.3 and 10.7 |
| The second signature check overlaps the poll, and proofs run in shares of 64 reads | Submission to signature 5.2 and 5.3 ms against 6.1 and 6.0. Its CPU was not resolved |

Three alternating runs of 60 s:

| | `ec8cefd` | `0a9e946` |
| --- | --- | --- |
| Withheld | 33; 2; 2 | 28; 11; 2 |
| All nodes, µs per operation | 105.4; 95.1; 99.0 | 117.5; 113.0; 102.0: **11**; **19**; 3% more |
| Servers | 53.4; 48.2; 50.9 | 68.7; 67.5; 60.5 |
| Read p50, ms | 11.7; 10.4; 10.9 | 16.3; 15.9; 14.3 |
| Read p99 | 508; 361; 394 | **119**; 28.9; 25.4 |
| Write p99 | 231; 180; 250 | **85.5**; 33.8; 28.7 |

In `benchmarks/peers` over HTTP, the servers took 47.9, 45.9 and 47.3 µs (`916c4ec`) against 40.4, 41.6 and 36.4. etcd was not run again.

## A boundary at one instant

With `attest: epoch_boundary`, 960 workers attest in a closed loop, so the time is the count times an attestation's latency. The aggregator split a relayed batch across its own batches,
and the remainder waited for the next one.

| Build | 110,000 attestations, s | Read; write p99 of the run, ms |
| --- | --- | --- |
| Before | 3.09 | 37.2; 39.5 |
| A batch is one unit, of 64 or more | 2.49; 2.31; 2.35 | 31.5; 36.6 |
| Batches of 128 or more (41 withheld) | 3.17 | 43.5; 52.4 |
| 1,920 workers, on the build that checked no write signature | 1.92 | 38.0; **46.5** |

So a batch leaves at 64 if they arrive within 25 ms, and otherwise at 128 or after 100 ms. The worker count stays: more only take the machine's cores from the reads.

## The `background` policy

A session reads every 1.8 s, so most reads are followed by a confirmation query. That raised the servers from 62 to 81 µs per operation and the clients from 150 to 194, and the machine saturated at the boundary (p99 306 ms).
The servers now cache those answers (which is included in the 81), and the clients of one `Network` share them. **Phones share nothing, and still send that request.**

The p99 was then 27.7 and 30.6 ms (14 and 36 withheld), against a target of 20. In the first run it was 19 to 20 ms in the 5 s intervals without a start, a boundary or a collection.
A read waits up to 6 ms for its round and 5.2 ms for the signature, and each session's first call waits for its confirmation, so there is no margin for the boundary's 27,000 attestations a second on the same cores.

## Aggregators that answer late

[Pacing](write-pipeline.md) admits 5,000 writes a second while fewer than 2f + 1 aggregators answer. On real processes, starved aggregators missed the 500 ms answer timeout, counted as that outage, and were 150,000 entries behind after 45 s.
An aggregator whose last answer showed a lag now counts as answering for 10 s.

These runs had 90 s of load, 200 reads a second and default settings on an 8-core machine (`2f12be2`). Each aggregator had one core, and was stopped for most of every 30 ms. Every check passed.

| Nominal running time of each 30 ms | Writes offered/s | Operations completed/s | Operation to verdict: p99; maximum, s |
| --- | --- | --- | --- |
| 7 ms | 4,000 | All | 44.3; 45.5 |
| 4; 2.5 ms | 4,000 | 2,649; 2,081 | 45.9; 47.5 at worst |
| 1.7; 1.3; 0.9 ms | 4,000 | 1,711; 1,966; 1,508 | 48.2; 49.1 at worst |
| Never stopped, but all four on one core | 8,000 | 2,736 | 45.1; **74.2** |

Two limits remain. The window of 2,048 entries is more than such aggregators replay in a hold of 250 ms, so only 2 to 11% of the operations were confirmed, and read p99 was 1.6 to 2.4 s.
And pacing cannot help an aggregator that has no time for attestations. With 5 to 14 ms of every 100 on a machine at a load average of 200, epoch 2 was decided on time, but few attestations were acknowledged
until the load ended, and operations waited up to 222 s. In one of those three runs, two clients also failed the G5 check of the attestation rate; that was not traced.

## Outages at full load

Each lasted 90 s of a 100 s run on 200,000 keys, three times. Every check passed, and all operations but one write completed.
With the ledger halted, all were confirmed, and read p99 was 24.6, 31.5 and 25.8 ms. With two aggregators killed it was **6,577, 473 and 1,325** ms: after the first 5 s it stayed
near 50 ms for 25 s and then rose, and every run stalled 55 to 60 s into the outage. That stall was not profiled.
