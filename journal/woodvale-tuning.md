# Woodvale's load on one machine

**Decision.** Headline figures use default settings, so `scenarios/woodvale.yaml` no longer sets `have_priority` or the 3 ms tick that this entry chose. The runs below are of the first release, on shared connections.

## Problem

`scenarios/woodvale.yaml` puts 300,000 SDK clients, 3 servers, 4 aggregators and the validators on 32 cores. At first it completed its
64,000 operations/s on an idle machine only with a read p99 of 621 to 5,939 ms, and a boundary's 110,000 attestations took 4.8 to 7.8 s.
The targets were 20 ms and 3 s. [first-release-figures.md](first-release-figures.md) has the release's figures.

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

## Result of the first pass

Three idle 10-minute runs completed every operation and passed every check, with a read p99 of 357, 575 and 1,774 ms and a median boundary of 3.0 to 3.2 s. Both targets are still missed.
The short runs had suggested that collections set the p99. Over 10 minutes it is set by a few boundaries that take 5 to 8 s, during which reads queue. Their cause was not found; the connection limit
(3,072 to the servers, so 61,000 calls/s at 50 ms) and hedging are suspects. Reusing the most recent worker was not measured alone, and the median 5 s interval still has a p99 of 38 to 40 ms.

Four earlier idle runs of 50 to 125 s, with a 10 ms tick, had a read p99 of 230 to 744 ms and of 21 to 24 ms in quiet intervals. Among them: 100 cheats convicted with a p99 of 6.91 s, and 13.24 s through
6-block forks; no operation slower than 943 ms through two kills of the leader; and a `saved` p99 of 10.6 and 10.7 s without forks, over its 10 s target.

## Second pass: why reads queued

A temporary patch printed, for each second, the percentiles of latency and of the delay before a read started, the Go scheduler's latency,
and each role's run and run-queue time from `/proc/PID/task/*/schedstat`. No execution trace was taken.

| Cause | Evidence |
| --- | --- |
| The generator saturates at a boundary | In an 8 s boundary on a shared machine, the Go scheduler's p99 rose from 3 to 21–42 ms and the median read started over 600 ms late. Once the 6,000 read workers were busy, the backlog took 11 s to clear |
| Threads wait for a core although 55% of the machine is idle | On an idle machine the servers ran for 3.5 cores and waited for 2.2, even with 9 cores to themselves. This VM's kernel has a `sched_vcpu_pack` parameter and halts idle processors at once; which of them matters was not established |
| The 6 ms tick leaves no margin | Quiet seconds had a p99 of 15 to 18 ms, against 12 to 15 with 3 ms and 10 to 11 with 2 ms |
| Collections | One in 7 to 10 s, each with a p99 of 55 to 137 ms in its second |
| Handshakes | The first 2 s had a p99 over 230 ms |
| The host | In the run in which it withheld 20% of the CPU time, reads were over 1 s late for 20 s |

Hedging starts at 200 ms and the connection limit binds at about 50 ms, so both can prolong a slow boundary but neither starts one. Neither was varied.

### Changes

Idle runs had 48 to 56 s of load and 7 validators, were stopped before the checks, and **ran once per variant**. Servers and aggregators got faster
in between, so only rows of one series compare. Percentiles are rounded up to the millisecond.

| Change | Gain |
| --- | --- |
| Decode proofs into pooled lists; parse a small response in the connection's buffer; deliver an attestation on its caller's goroutine | Together, shared runs: 600 to 310 MB/s of garbage. The earlier recycling of bodies had not worked: fasthttp still allocated 2 KB per call |
| The socket's deadline replaces a read's context and hedge timer | 310 to 240 MB/s. With the row above, the generator takes about 7.6 cores instead of 8.8 in quiet seconds of shared runs |
| Open the connections before the load | Shared runs: the p99 of the first second fell from 275 to 23 ms. The aggregators' connections followed later; the next six boundaries, the first included, took 2.8 s |
| Collect at 6 times the initial live heap of garbage | With the above, one collection in about 35 s. Each still delays 3,000 to 10,000 reads beyond 20 ms |
| `readers.boundary_spread: 2.75s` | 110,000 attestations take 2.8 s. **That figure is set by the spread**, and shows only that the nodes keep up with 40,000 a second. It was taken out of `woodvale.yaml` again, because the target is for attestations sent at one instant |
| 24 threads instead of 16 | Alone, with a 6 ms tick and the idle-thread pacer: a boundary took 4.3 s. The run with 16 threads lost CPU to the host and does not compare. With a 3 ms tick and 42 starts per millisecond, the boundary's p99 was 61–72 ms on 16 threads (again some loss to the host) and 25–60 ms on 22 |
| `servers.tick_interval: 3ms` | Read p50 10 to 7–8 ms. The servers took 4.3 to 5.0 cores instead of 3.5, and 3.3 to 3.9 after their own changes |
| `servers.have_priority` | See the table below |

| Scheduling, 3 ms tick, spread | Read p99, ms | Write p99 | Reads over 20 ms at two boundaries | Core-seconds withheld by the host |
| --- | --- | --- | --- | --- |
| Default | 34; 26* | 32; 24 | 104,000; 35,000 | 8; 1 |
| Clients at nice 5, aggregators and validators at 15; 24 and 32 threads | 20; 22 | 20; 22 | 20,000; 21,000 | 3; 2 |
| The same with `SCHED_BATCH`, 24 threads | 19 | 20 | 12,000 | 1 |
| Clients on 20 cores, the nodes on 12 | 44 | 44 | 31,000 | 1 |
| Clients on 19 cores, servers on 7, the rest on 6 | 17, but boundaries of 4.1 and 4.4 s | 18 | 1,600 | 2 |
| 0.3 ms time slices for the servers* | 44 | 43 | 216,000 | 17 |
| The same, and `SCHED_BATCH` for clients and aggregators* | 34; 23 | 31; 23 | 110,000; 40,000 | 8; 1 |
| The same, at nice 4 and 8* | 23; 24 | 20; 22 | 17,000; 35,000 | 1; 2 |

\* With the bound on reads during a collection, which was reverted.

### Failures and wrong guesses

- **Starting attestations only on idle threads** kept the boundary's p99 at 17 to 19 ms with a 3 ms tick, but took 5.4 to 5.9 s. A fixed number per
  tick of a 1 ms ticker lost ticks and took 3.2 to 4.4 s. Send times from a schedule do not drift.
- **Bounding the running reads during a collection** looked good at a fixed 700 (p99 27 to 39 ms in that second, against 31 to 58). At 1.5 times the mean,
  the slow reads outside boundaries rose from 10,000–18,000 to 14,000–34,000. It was reverted.
- **32 threads during a collection** did not make it shorter than 22 did: 82 to 137 ms against 88 to 124.
- **The disk is not the cause.** With every node's data in memory, the boundary's p99 was 23 to 26 ms against 25 to 29.
- **A batched poller for the client was not built.** Parking and waking are 13% of the generator, and writes to sockets, which it would not save, 14%. SHA-256 is 12% and
  signatures that miss the cache 8%. Idle client state was not shrunk either.

### Result

`woodvale.yaml` with 31 validators, stopped after 192 s, on an idle machine:

| Priority | Withheld by the host | Read p50; p99; p99.9 | Write p99 | Boundaries |
| --- | --- | --- | --- | --- |
| The settings of `have_priority`, applied from outside | 6 core-seconds | 8; 19; 47 ms | 20 ms | six, 2.79 to 2.80 s |
| None | 214 core-seconds | 8; 53; 275 ms | 50 ms | five, 2.78 to 2.81 s |

In the first run 0.7% of the reads took over 20 ms, so the margin is thin, and the two runs do not separate the priority from the host.

Complete short runs with 7 validators, one each, in which every check passed:

| Run | Read p99 | Write p99 | Boundaries | Client CPU per operation |
| --- | --- | --- | --- | --- |
| 45 s as committed, a shared machine that was not monitored | 16.6 ms | 18.0 ms | 2.80 s | 145 µs |
| 56 s without `boundary_spread`, 33 core-seconds withheld by the host | 30.7 ms | 32.2 ms | 3.09 and 2.73 s | 140 µs |
| 45 s without `have_priority`, a machine with other jobs | 167 ms | 120 ms | 3.41 and 3.09 s | 158 µs |

The clients' CPU per operation has hardly fallen from the 147 µs of a 10-minute run. Short runs start with a cold signature cache, and the shorter tick and the additional threads probably cost the rest.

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

## Ten-minute runs before the scheduling and CPU work

At `7c10d9c`, with a 6 ms tick and no priority. first-release-figures.md has the release's runs.

| | Target | 7 validators, `quorum` | 31, `quorum` | 31, `depth` |
| --- | --- | --- | --- | --- |
| Completed, of 38,400,000 | 99.9% | 100% | 100% | 100% |
| Audited; the rest were in abandoned sessions | all attested | 38,303,750 | 38,308,155 | 38,300,851 |
| Stale read to final conviction | | 6.5 s | 6.5 s | 6.0 s |
| Operation to final verdict, maximum | 60 s | 51.0 s | 49.5 s | 51.0 s |
| Read p50; p99 | p99 20 ms | 10.6; **1,774 ms** | 10.5; **357 ms** | 10.6; **575 ms** |
| Read p99 by 5 s interval: best; median | | 16; 38 ms | 18; 40 ms | 17; 38 ms |
| Write receipt p50; p99 | p99 30 ms | 11.1; **189 ms** | 11.0; **138 ms** | 11.1; **145 ms** |
| Boundary of 98,000 to 110,000 attestations: best; median; worst of 19 | 3 s | 2.7; 3.0; **8.1 s** | 2.9; **3.2; 5.6 s** | 2.7; **3.2; 8.2 s** |
| Write to `saved`, p99, through forks | 17 s | 14.0 s | 13.6 s | 13.5 s |
| Ledger writes/s | 20 | 4.7 | 4.9 | 4.9 |
| Ledger writes per epoch: epochs 1 to 3; 15 to 17 | within 10% | 154; 147 | 156; 157 | 158; 156 |
| Contract hashes per epoch, likewise | within 10% | 545; 530 | 534; 554 | 556; 556 |
| CPU seconds of the 4 aggregators: minute 2; minute 10 | within 10% | 240; 226 | 237; 236 | 245; 235 |
| CPU per operation: servers; aggregators; validators; clients | | 66; 61; 2.5; 148 µs | 64; 61; 16; 145 µs | 64; 60; 14; 147 µs |

## Third pass: a time series

At `2da4a9c` a 10-minute run had a read p99 of 32 ms, a p99.9 of 1.6 s and two boundaries over 3 s. `report.json` now lists each second's slow operations, longest latency and longest
delay before a call started. A script sampled each role's CPU and run-queue time, the stolen time and the disk writes beside it, and a temporary patch logged Pebble's compactions and write stalls.
All runs were on idle machines, a fresh one for each subsection. "Withheld" is the time for which the host kept the machine's processors waiting.

### Scheduling at a boundary

One run of 250 s with 10 s epochs and 7 validators changed the settings after each boundary, in three rounds. The first round lost CPU to the host and had a cold signature cache.
A p99 of 20 ms allows 18,000 slow reads per 30 s epoch. The servers had nice 0, and "batch" is `SCHED_BATCH`.

| Attesting at once | Clients | Aggregators | Boundary, s | Reads over 20 ms |
| --- | --- | --- | --- | --- |
| 1,280 (before) | nice 5, batch | nice 15, batch | 3.09; 2.98; 2.16 | 69,057; 46,582*; 4,123 |
| 640 | the same | the same | 3.76; 2.89; 2.61 | 17,804; 2,709; 690 |
| 400 | the same | the same | 3.40; 3.35; 3.44 | 5,342; 298; 342 |
| 900 | **nice 5** | **nice 15, batch** | 2.57; 2.41; 2.46 | 17,023; 2,735; 1,708 |
| 900 | nice 5, batch | `SCHED_IDLE` | 4.14; 3.10; 3.22 | 1,542; 290; 465 |
| 900 | nice 0 | `SCHED_IDLE` | 4.12; 3.05; 3.12 | 848; 228; 279 |
| 900 | batch, 22 cores with the servers | batch, the other 10 | 2.74; 2.48; 2.45 | 1,226; 3,016; 1,396 |
| 900 | batch, 25 cores without the servers | `SCHED_IDLE`, the same 25 | 3.56; 3.40; 3.31 | 141; 1,720; 225 |

\* The servers used 6.3 cores instead of 3.7, as they do during a compaction.

The bold row is now `have_priority`, with 960 at once. Pinning did as well but needs more code. The count and the clients' policy were not separated.
Three quarters of 1,280 calls, plus the ending sessions, also exceed the 1,024 connections to an aggregator, and a call without a connection takes the costlier hedged path.

**The clients do not saturate their threads**, as the second pass had concluded from a shared machine. During a boundary they run on 13 of 24, the aggregators on 9 and the servers on 4, while
another 14 threads wait for a core. No priority inside the Go scheduler and no second generator process was built.

### Client CPU

Five builds alternated for three rounds of 30 s of load. CPU is from seconds 5 to 30, with the first boundary and a cold signature cache. Each row adds to the one above.

| Build | Client CPU per operation, µs | Boundary, s | Core-seconds stolen |
| --- | --- | --- | --- |
| HTTP, before | 146.9; 144.7; 138.9 | 3.89; 2.68; 2.85 | 17; 1; 5 |
| Fewer allocations and shared cache lines, and the scheduling above, only together | 145.2; 133.9; 138.3 | 4.79; 2.43; 2.67 | 18; 0; 2 |
| The whole heap on huge pages, and later collections | 132.1; 126.8; 128.0 | 2.72; 2.39; 2.45 | 2; 0; 1 |
| `stream`, with those changes | 78.9; 77.1; 80.9 | 2.38; 2.13; 2.20 | 0; 0; 0 |
| A stream call waits on its caller's goroutine, without a context or a hedge timer | 75.3; 71.3; 75.8 | 2.22; 2.11; 2.19 | 0; 0; 0 |

The second row's gain is within the noise. In 2 of the first 6 runs **the heap had no huge page at all**: the runtime clears an allocation of which any part was in use before, which
made it resident before the advice. The clients and the signature cache were never advised. The heap is now allocated in chunks, from the start.

### What is slow in 10 minutes

`1acbd5d`, 31 validators, `quorum`, 40 core-seconds withheld, all checks passed: read p50 7.2, p99 19.7, p99.9 41 and maximum 99 ms; write p99 21.9 ms; 125 µs of client CPU per operation.
The first boundary took 3.33 s, and the other 18 took 2.36 to 2.84 s. There was no election and no write stall. Of 336,083 reads over 20 ms:

| Seconds with | Slow reads | Evidence |
| --- | --- | --- |
| The first boundary | about 47,000 | The host stole 1 to 2 cores, and the signature cache was cold |
| The other boundaries | up to 14,000 each, mostly 3,000 to 9,000 | |
| The generator's collections, every 45 s | 1,000 to 9,000 each | Calls start 20 to 55 ms late. They were identified by that and by their period |
| The servers' level 0 compactions, 4 in the run | 1,000 to 27,000 each | All three replicas compact in the same second, on 5 more cores and at up to 1.4 GB/s |

**The 1.6 s tail did not recur, and its own run has no time series.** The next run showed what makes one. Its host withheld 1,523 core-seconds in 350 s, unevenly. The load then exceeded what the machine carried,
reads started up to 14.6 s late, boundaries took up to 13.8 s, and 1.6% of the reads were not completed, so **that run failed its checks**; the script did not keep which.

An 80 s run of `bf9745b` (31 validators, `depth`, all checks passed) then had the same shape as the original. The host stole 13 to 16 cores in each of seconds 4 to 7, 56 core-seconds in all. Reads
started up to 1.6 s late, the p99.9 was 1,665 ms, and the boundary in second 7 took 5.6 s; the next two took 2.7 s. The servers' CPU and the disk were normal.
The original run lost 52 core-seconds and had a 5.2 s boundary, so the host is the likely cause there too.

### Failures and wrong guesses

- **Less concurrent compaction** (`L0CompactionConcurrency` 24), **validators at nice 15**, and four more scheduling variants were in the disturbed run, which showed nothing about them. None was kept.
- **Expanded public keys for signatures that miss the cache** gained nothing with 2,000 signers: 39.7 to 41.1 µs against 35.6 to 39.5.
- **The 10-minute client CPU did not fall** (125 against 124 µs, on different machines). System calls are 20% of it, SHA-256 10%, signatures 10% and the Go scheduler 8%; much of the rest is cache misses.
  A batched poller could save at most 11% by that profile, and was not built.

## Final runs

At `6470612`, one run each, in this order on one otherwise idle 32-core VM. **Its host was overloaded throughout** and withheld 5 to 39% of the machine, against 0.2% in the 10-minute run of `1acbd5d` above.
Every role's CPU per operation was also at least a quarter higher. No run was repeated. The cheats were closer together, as in [full-load-runs.md](full-load-runs.md), and started at 10 s.

| | 31, `quorum` | 7, `depth` | 31, `depth` | 7, `quorum` | `woodvale-cheats-forks`, 31, 325 s | `woodvale-cheats`, 7, 125 s |
| --- | --- | --- | --- | --- | --- | --- |
| Core-seconds withheld; of the machine | 8,843; 39% | 3,229; 15% | 2,042; 9% | 1,016; 5% | 1,058; 8% | 331; 6% |
| Checks, of 14 | **`completion` fails**, 13 pass | all | all | all | all | all |
| Completed | **22,708,113 of 38,400,000**; the rest were shed | all 38,400,000 | all | all | all 20,800,000 | all 8,000,000 |
| Audited; the rest were abandoned | 22,608,555 | 38,307,788 | 38,312,143 | 38,305,216 | 20,679,139 | 7,883,409 |
| Attestation to final conviction: one cheat, or p50; p99 of 100 | 6.65 s | 6.37 s | 6.58 s | 6.51 s | 12.81; 12.98 s | 6.49; 6.90 s |
| Operation to final verdict, maximum | **75.7 s** | **72.0 s** | 52.4 s | 51.0 s | 59.5 s | 44.5 s |
| Read p50; p99; p99.9, ms | 17,180; **37,447**; 37,984 | 31.7; **2,743**; 3,079 | 16.2; **847**; 2,751 | 11.9; **164**; 381 | 21.6; **2,525**; 2,726 | 17.8; **650**; 765 |
| Write receipt p50; p99, ms | 215; **9,194** | 33.7; **275** | 18.9; **210** | 14.3; **115** | 25.0; **268** | 20.9; **203** |
| Boundary: best; median; worst, s | **11.6; 17.0; 29.5** | **4.4; 10.1; 12.0** | **4.3; 5.7; 11.9** | **3.5; 4.5; 6.4** | **4.7; 5.0; 6.9** | **4.1; 4.7; 5.0** |
| Attestations per boundary, none failed | 46,000 to 95,000 | 75,000 to 109,000 | 97,000 to 109,000 | 93,000 to 109,000 | 97,000 to 109,000 | 103,000 to 109,000 |
| Write to `saved`, p99 | **18.9 s** | 13.4 s | 14.1 s | 14.1 s | 14.8 s | 8.7 s |
| Ledger writes/s | 5.0 | 5.2 | 5.0 | 5.0 | 6.4 | 10.1 |
| CPU per operation: servers; aggregators; validators; clients, µs | 107; 76; 39; 229 | 85; 50; 2.8; 177 | 80; 48; 15; 163 | 78; 45; 2.5; 159 | 71; 49; 17; 164 | 72; 49; 2.7; 166 |
| Audited operations per second and core of the nodes | 4,491 | 7,273 | 6,992 | 7,938 | 7,265 | 7,977 |
| Longest time without a read; a write, ms | 282; 401 | 87; 92 | 100; 132 | 80; 86 | 84; 156 | 95; 94 |
| Proof per read; largest attestation, bytes | 1,865; **461** | 1,817; 365 | 1,797; 365 | 1,786; 365 | 1,816; 365 | 1,803; 363 |
| Anonymous memory, GB | 23 | 25 | 27 | 25 | 26 | 21 |

The other figures of the `1acbd5d` run (31, `quorum`): all 38,400,000 completed and 38,299,098 audited; conviction 6.29 s; verdict within 51.0 s; write p50 8.4 ms; median boundary 2.56 s; `saved` p99 13.0 s;
4.9 ledger writes/s; 60, 35, 11 and 125 µs per operation; 9,347 audited per second and core; 1,767 bytes of proof; largest attestation 365 bytes. That build also logged Pebble's compactions.

### On a quiet host

A second VM ran `1acbd5d` and `6470612` once each, with `woodvale.yaml` cut to 62 s (31 validators, `quorum`), to tell the host from a regression. It shows no regression.
Then it ran `woodvale-leader-kill.yaml` at its full length, which has the default tick and no priority. Every check passed.

| | `1acbd5d`, 62 s | `6470612`, 62 s | `6470612`, 3 kills of the leader in 180 s |
| --- | --- | --- | --- |
| Core-seconds withheld | 32 | 14 | 32 |
| Completed; audited | all 3,968,000; 3,862,651 | all; 3,877,791 | all 11,520,000; 11,409,368 |
| Attestation to final conviction | 6.04 s | 6.30 s | no conviction |
| Operation to final verdict, maximum | 49.5 s | 47.0 s | 45.5 s |
| Read p50; p99; p99.9, ms | 7.5; **23.8**; 59 | 7.4; 19.5; 32 | 11.1; **402**; 633 |
| Write receipt p50; p99, ms | 8.7; 25.9 | 8.7; 22.4 | 13.3; **147** |
| Boundaries of 102,000 to 109,000, s | **3.40**; 2.65 | **3.02**; 2.73 | six, 2.26 to 2.89 |
| Write to `saved`, p99 | 13.3 s | 13.5 s | 8.6 s |
| Longest time without a read; a write, ms | 49; 49 | 28; 31 | 630; 634 |
| Ledger writes/s | 4.9 | 4.9 | 5.2 |
| CPU per operation: servers; aggregators; validators; clients, µs | 59; 43; 11; 130 | 58; 37; 11; 132 | 53; 37; 1.6; 124 |
| Audited operations per second and core of the nodes | 8,591 | 9,246 | 10,856 |
| Proof per read; largest attestation, bytes | 1,755; 363 | 1,754; 363 | 1,790; 363 |

The read target holds only on a quiet host, and with almost no margin. A run's first boundary usually exceeds 3 s; each time the host stole at least a core just then.

### One more full run

After the run that failed `completion`, the same configuration (`6470612`, 31 validators, `quorum`, 10 minutes) ran once on another otherwise idle VM, whose host withheld 9% of the CPU time.
Every check passed. The read p99 was 97.5 ms and p99.9 315 ms, the write p99 77.6 ms, and 15 of 19 boundaries took over 3 s, the slowest 5.85 s.
