# The default confirmation policy

**Decision.** `wait` is the default. The rule was: `wait` if it meets its target of 40 ms at p99 with any one aggregator dead or slow, and otherwise `background`.
At Woodvale's full load with the SDK's own attestation schedule, one aggregator was paused for 20 s and then one killed for 32 s. Read p99 was 27.7, 29.1 and **44.8** ms,
and write p99 32.1, 33.4 and **54.0** (`55795ee`); the host withheld 8, 7 and 62 core-seconds. With all four, two runs had 25.4 to 33.8 ms, and one on a busy host **119**.
[confirmation-cost.md](confirmation-cost.md) has the changes since the runs below, and [docs/performance.md](../docs/performance.md) the current figures.

`background` lowers the p99 little: it had 21.4, 79.2 and 223.9 ms, with 16, 79 and 48 core-seconds withheld. The first call of every session waits under each policy, and the rest of the tail is common to both.
It lowers the median, by 4 ms on one machine and by the whole round trip with distant aggregators. It costs a phone a second request for most reads, and lets a stale read reach the application.

## The three policies

4 validators, 3 servers and 4 aggregators ran with TLS and default settings on a 32-core machine. `tallyrod load --confirmation POLICY` offered 1,500 reads and 100 writes a second for 15 s, from 2,700 online readers.
A second cluster ran at the same time, with a proxy that added 20 ms each way before every aggregator's public port. The policies alternated three times.
Other work gave the machine load averages of about 200, 150 and 80 in the three rounds, so **only the medians compare**. Each p99 is mostly that work, and in all runs but the first a boundary.

| Aggregators | Policy | Read p50, ms | Read p99, ms | Write p50, ms | Confirmed on return, of 24,000 | Not audited |
| --- | --- | --- | --- | --- | --- | --- |
| Same machine | `wait` | 16.5; 10.4; 8.5 | 889; 191; 59 | 18.0; 11.2; 8.9 | all | 0 |
| | `require` | 11.3; 10.7; 8.0 | 165; 123; 24 | 12.0; 11.5; 8.3 | all | 0 |
| | `background` | 9.6; 7.7; 6.2 | 403; 110; 30 | 9.9; 8.0; 6.2 | 4,935 to 6,054 | 28 to 38 |
| 40 ms away | `wait` | 60.3; 52.3; 50.2 | 1,183; 268; 156 | 61.7; 53.1; 50.7 | all | 0 |
| | `require` | 53.5; 52.7; 49.4 | 251; 262; 121 | 54.4; 53.5; 49.9 | all | 0 |
| | `background` | 10.1; 8.3; 6.7 | 404; 196; 109 | 9.5; 7.9; 6.4 | 5,526 to 6,435 | 34 to 44 |

No policy can meet 40 ms at p99 with aggregators 40 ms away. In an earlier series with the proxy, at load averages up to 470, `require` once failed its preload with an unconfirmed write; the other two policies completed every run.

## Roofline of a confirmation

A tick of 6 ms has 24 writes at Woodvale's rate. The limits are calculated from unit costs.

| Stage | Arithmetic | Limit | Measured |
| --- | --- | --- | --- |
| Stream | One message on loopback | 0.1 ms | With "return" |
| Replay | 24 × (18 signature + 9 trie + 13 storage) + 47 µs for the checkpoint | 1.0 ms | 1.5; 2.9; 2.2 ms (`BenchmarkPush`, busy machine) |
| Sync | One append and fsync | 0.5 ms | Not timed alone; 0.24 ms of CPU in a profile |
| Sign | One signature | 0.02 ms | 0.07 ms of CPU in that profile |
| Those three, with their queues | | 1.5 ms | 4.9 ms (`tallyrod_cosign_duration_seconds`) |
| Return | 3 verifications, and a message each to the leader and the replica | 0.3 ms | About 1.8 ms with "stream", by subtraction |
| Signed tick to released response | | 1.9 ms | 6.6 to 6.8 ms on the three servers (`tallyrod_server_confirmation_duration_seconds`) |

The metrics are means of one 30 s run at full load, with a boundary, on a machine with other work. At 1,600 operations/s, 82% of the pages were answered within 2 ms and 82% of the ticks released within 4 ms.
With the proxy the mean was 45.2 to 45.6 ms, against 3.9 to 4.1 ms without, so the stream pays one round trip and no more.

## Cost at full load

`scenarios/woodvale.yaml` for 30 s, with the default tick, `have_priority`, 7 validators and no faults; one run each, in turn, on an otherwise idle 32-core machine. The host withheld 1.7 core-seconds in the first and 13.5 in the second.

| | ec8cefd | `wait`, before the changes below |
| --- | --- | --- |
| Read p50; p99 | 9.8; 20.1 ms | 17.1; 37.6 ms |
| Write p50; p99 | 11.7; 23.5 ms | 19.1; **41.2** ms |
| Boundary of 110,000 attestations | 2.36 s | **3.95 s** |
| CPU per operation: servers; aggregators; validators | 46.5; 35.1; 1.5 µs | 68.1; 37.6; 2.1 µs |
| The same for the clients | 120 µs | 143 µs |
| Audited, of 1,920,000 | 1,856,089 | all |

The nodes use **30%** more CPU, against a target of 10%. I expected the aggregators to have most of it, since they now sync every tick. They have 2.5 µs, presumably because relayed batches spare them three HTTP requests for each attestation.
The servers have the rest. They now take one request for each attestation, 11% more requests. In a profile of an overloaded run, polling the clients' connections, with TLS, took 41% of their CPU, the relay's batches 3%, and collecting cosignatures 3%.
That explains about a third of the increase. The rest is not attributed, and one pair of runs cannot separate it from the host's noise.

## Boundaries

Read p99 rose to between 100 and 600 ms around a boundary. Three causes were found by reading and arithmetic, and changed. **None of the changes has a figure of its own**, because no idle machine was available for an alternating comparison.

| Cause | Change |
| --- | --- |
| The load generator had 1,024 connections to each server, and its 960 concurrent attestations moved onto them from the aggregators'. The remaining 2,100 carry 64,000 operations/s only below a mean latency of 33 ms. Every server was at that limit | 2,048, most of them opened before the load |
| Attestations were verified on all of an aggregator's cores, in batches of up to 1,023, so the replay waited for preemption | Two cores verify none |
| The relay sent a batch every 20 ms: about 24 attestations between boundaries, each batch with an fsync and a signature on three aggregators, and at most 48,000 a second from 960 callers | A batch leaves at 128 attestations or after 60 ms |

With only the last two, a run on a shared machine still had a p99 of 409 ms in the boundary's 5 s and 29 to 68 ms in the others, and the boundary took 3.30 s.

## Aggregators or the ledger down

`tallyrod simulate` at 1,600 operations/s under `wait`, one run each. Every check passed and every operation completed. The last four ran together, at load averages up to 470.

| Fault | Confirmed | Read p99 |
| --- | --- | --- |
| One aggregator paused for 10 s, then killed for 10 s | all | 21.8 ms; writes 22.7 ms |
| Ledger halted for 90 s | all | Median of the 5 s intervals: 210 ms |
| Two aggregators killed for 90 s | 6% | The same: 220 ms |
| Two paused for 90 s, before the change | 7% | Over 1 s in every interval after the first |
| The same after it | 5% | Median: 208 ms |

With two aggregators paused, the first call of each session waited for the view query's timeout of 2 s. If f + 1 aggregators have matched the view, an honest one has replayed it, and further answers could only
add the confirmation. The query then waits 250 ms and three round trips, or not at all if the process has just seen the same outage. It goes on in the background, since otherwise nothing would notice their return.
`require` keeps the whole timeout, because a slow third answer is the difference between its result and an error. A phone shares nothing with other sessions, so its first call still waits for the hedge and the shorter timeout.

## Without TLS

A confirmed read on an idle `devnet --plaintext` took 50 ms. That looked like a delayed TCP acknowledgment, but was the aggregators' poll interval: without TLS the server is anonymous, and they ignored its stream.
They now take an anonymous page that is proven and new, unless a registered server is streaming. The medians of three alternating runs of 3 s fell from 49.9, 50.0 and 50.1 ms to 6.1, 6.0 and 6.0 ms.

On that devnet at 4,000 writes/s, the confirmation added a median of 208 bytes and at most 368 to 876 responses.
