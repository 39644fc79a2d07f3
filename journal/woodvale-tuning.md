# Woodvale's load on one machine

## Problem

`scenarios/woodvale.yaml` puts 300,000 SDK clients, 3 servers, 4 aggregators and the validators on 32 cores. At first it completed its
64,000 operations/s on an idle machine only with a read p99 of 621 to 5,939 ms, and a boundary's 110,000 attestations took 4.8 to 7.8 s.
The targets are 20 ms and 3 s. [docs/performance.md](../docs/performance.md) has the current figures.

## Method

The scenario was cut to 45 to 125 s. "Shared" runs had other jobs on the machine (load average 25 to 460) and gave profiles, collector traces and
per-second percentiles. "Idle" runs had a machine to themselves, on a host with other tenants. Most changes were measured in one run, and
several only together; the table says which.

## Changes

| Change | Why | Gain |
| --- | --- | --- |
| Pool `wire.Codec` and its buffer; hash and verify encodings in place | A read allocated 12 KB | Alone (`BenchmarkVerifyRead`, three alternating runs): 5,192 to 2,168 bytes, 29 to 17 allocations, 10.9–11.2 to 9.4–10.7 µs |
| Recycle response bodies, and overwrite a receipt in place | They were 18% and at most 21% of the allocated bytes | Together: 715 to 595 MB/s of allocation. No CPU gain was separable from the noise |
| A slow call sleeps until its replica could count as silent | Each polled every 25 ms: 8% of an overloaded process | Not measured alone |
| At most 4 dials at once; a waiting call takes the first free connection | A backlog opened a TLS connection per call | Alone it **made things worse**, see below |
| A canceled call's connection waits for the response and is reused | Hedging closed connections faster than they were opened | No collapse to 3,000 operations/s in the later runs; two shared runs still fell to 11,000 and 19,000 reads/s |
| `GOGC` 400, a heap that is resident before the load and on huge pages, and half of the cores for the clients | Allocation and collection were a fifth of the clients' CPU | Only with all of the above and the server's batched poller (idle): clients 183–191 to 157 µs per operation, read p99 621–5,939 to 337–341 ms, boundary 4.8–7.8 to 3.3–4.9 s |
| The generator starts each collection itself, far from the runtime's goal and not during a boundary | A trace showed 0.5 to 1.0 s of assists per collection | Read p99 of the 5 s that hold a collection: 86–216 to 73–120 ms (idle; the server's tick changed in between). Less than expected |
| Half of the cores, compared with all | Idle threads spin and run the collector | Clients 157 against 178 µs per operation. The run with all cores had more host contention, and shorter collections (52 to 143 ms) |

## Failures and wrong guesses

- **Limiting dials alone caused a collapse.** After a stall in a shared run, the profile suggests that every call was hedged, every hedge canceled a call, and every cancellation closed a connection.
  With few dials allowed, the pools emptied: 3,000 to 8,000 operations/s for 10 s, and 27 s of client CPU in handshakes. The SDK's "hedge without canceling" still canceled the losers at the end.
- **Allocations were not the main cost.** Halving those of verification gained about 1 µs of the 86 that a read takes. The rest is spread: 18 µs in system calls, 14 in SHA-256,
  11 in signatures that miss the cache, 14 in the allocator.
- **A rare collection is not a harmless one.** With 1.4 GB live, marking takes 100 to 200 ms on 16 threads, none of them idle. At one collection in 10 s that delays more than 1% of the reads.
  It is an artifact of holding 300,000 clients in one process, but it is counted.
- **The distant goal did not remove the assists.** The trace still showed 0.9 to 1.6 s of them. The runtime makes any goroutine that allocates during marking scan at least 64 KiB,
  and the generator's queue rotated through 8,000 workers. It now reuses the most recent one.
- **2,048 connections per server instead of 1,024** was tried in one shared run, which was too disturbed to show anything.
- **Fewer concurrent attestations only move the miss.** One shared run each: with 256 workers the read p99 during a boundary was 20 to 31 ms and the boundary took 5.1 to 5.3 s; with 768, 37 to 79 ms and 3.1 to 3.8 s.
  The machine has no spare core during a boundary. The default is 768.
- **Not built:** a batched poller for the HTTP client; seeding the signature cache from the publishers' own signing, which would leave records that no client verified; spreading attestations in the SDK,
  which would not change a scenario that sends them at one instant.

## Result

Three idle 10-minute runs completed every operation and passed every check, with a read p99 of 357, 575 and 1,774 ms and a median boundary of 3.0 to 3.2 s. Both targets are still missed.
The short runs had suggested that collections set the p99. Over 10 minutes it is set by a few boundaries that take 5 to 8 s, during which reads queue. Their cause was not found; the connection limit
(3,072 to the servers, so 61,000 calls/s at 50 ms) and hedging are suspects. Reusing the most recent worker was not measured alone, and the median 5 s interval still has a p99 of 38 to 40 ms.

Four earlier idle runs of 50 to 125 s, with a 10 ms tick, had a read p99 of 230 to 744 ms and of 21 to 24 ms in quiet intervals. Among them: 100 cheats convicted with a p99 of 6.91 s, and 13.24 s through
6-block forks; no operation slower than 943 ms through two kills of the leader; and a `saved` p99 of 10.6 and 10.7 s without forks, over its 10 s target.

## Direct against aggregated attestation

3,000 readers, 1,020 operations/s for 30 s, 7 validators, one shared run each. All checks passed in both.

| `readers.attest` | Operations audited | Ledger writes/s | Validator CPU per operation |
| --- | --- | --- | --- |
| `epoch_boundary` (aggregated) | 30,600 of 30,600 | 4.1 | 134 µs |
| `direct` | 1,625 of 30,600 | 28.9 | 1,273 µs |

The direct lane's cap refuses most attestations at 1% of Woodvale's clients. Without a cap, 110,000 would take 550 s at 200 writes/s. Aggregation took 110,000 per epoch at 4.8 writes/s.

## A TLS handshake per attestation

Simulated clients share connections; a phone that reaches an aggregator directly does not. Idle machine, 8 threads, three runs:

| Benchmark | Result |
| --- | --- |
| `BenchmarkIntake`: open streams, the sender and two more aggregators in the same process | 151,000 to 167,000 attestations/s, so at most 53 µs each |
| `BenchmarkCallWithHandshake`: a new connection per call, no resumption, no intake | 703 to 722 µs of server CPU, 6,900 calls/s with the caller on the same machine |

The sum is about 770 µs, or 1,300 attestations/s per core: the handshake is over 90%. Each of 4 aggregators receives 75,000 of a boundary's 100,000, which is 58 core-seconds.
So it needs about 20 cores to acknowledge them in 3 s, or a load balancer that terminates TLS. This is arithmetic on the two benchmarks, not a run of both together.
