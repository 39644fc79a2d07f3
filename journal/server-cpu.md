# Server CPU per operation

**Decision.** A server works in rounds of one 6 ms tick, with one signature per tick, and polls its sockets by those rounds. The figures below are of the first release.
Three tunings that this entry keeps have since been removed: `GODEBUG=schedtrace`, direct I/O for the Raft log, and `awaitQuorum` ([server-cores.md](server-cores.md#cpu)).

Unless stated, figures are from `BenchmarkCluster`: 3 server processes, TLS, 100,000 keys with 256-byte values, open loop for 5 s, on a 32-core
AMD EPYC virtual machine. The clients do not verify receipts.

## The first design

One run on an otherwise idle machine, 4 ms ticks:

| Workload | Server CPU per operation | Target | p50 / p99 |
| --- | --- | --- | --- |
| 60,000 reads/s, stream | 33 µs | 12 µs | 9.4 / 14 ms |
| 4,000 writes/s, stream | 567 µs | 140 µs | 10 / 15 ms |
| 20,000 writes/s, stream | 213 µs | 140 µs | 13 / 27 ms |
| 60,000 reads/s and 4,000 writes/s, stream | 43 µs | 19 µs | 9.7 / 25 ms |
| 60,000 reads/s, HTTP | 129 µs | 26 µs | did not keep up: 4.3 / 5.1 s |
| The mix, HTTP | 148 µs | 33 µs | 164 / 304 ms |

The two write rates fit about 125 µs per write plus 1.8 cores that do not depend on the rate: ticks, their wake-ups and system
calls, and the transport's flushes. In a profile of stream reads, building proofs was 21%, the Go scheduler 19% and system calls 22%.
Over HTTP the scheduler was 31%, the connection goroutines 44%, and proofs 5%. I did not establish whether the HTTP runs were limited
by the server or by the benchmark's 512 connections per replica and its backlog of goroutines.

## Changes to the first design

| Change | Result |
| --- | --- |
| Raft log: appending to a file, then `fallocate`, then overwriting zeros (chosen). 7 KiB and fdatasync, 3 runs each on a busy disk | CPU 243 to 265, 190 to 200, 88 to 120 µs; p50 0.64 to 0.78, 0.49 to 0.56, 0.25 to 0.35 ms |
| Roots go through the leader (4 messages per tick instead of 6), and a new commit index alone causes no write or acknowledgment | The mix, idle machine, alternating: 50.1, 44.0, 44.0 µs before; 42.8, 41.3, 42.2 µs after |
| Each of those two alone | Not resolved: at a load average of 75 to 100 the runs spread from 27 to 48 µs |
| 8 ms ticks | Busy machine: 29, 36, 37 µs against 28, 48, 41 µs, with p50 near 19 ms. Not adopted |
| `GOMAXPROCS=2` for each server | Busy machine: 34, 36, 33 µs against 35, 43, 39 µs, with a higher p50. Not adopted |

**Wrong guess.** I estimated the fixed cost of ticks at 0.2 cores from message counts. Waking a thread on this virtual machine costs
far more than the message does, and a tick passes through about ten goroutines on each replica.

## Rounds

The first design made 35,000 context switches a second, about 140 per tick, and a read waited for two unaligned intervals: its replica's and the leader's.
Now the leader asks every replica for its submissions once per tick, and one goroutine per replica does what four did.

Four builds ran at the same time, three times, at a load average near 100: `go test ./internal/server -run '^$' -bench Cluster/mix/stream -benchtime 1x`.

| Build, each adding to the previous | Server CPU per operation, µs |
| --- | --- |
| First design with the batching poller, 4 ms ticks | 42.4, 38.5, 42.8 |
| Rounds, 10 ms ticks | 32.9, 31.5, 33.1 |
| The poller sleeps until 2 ms before the next round, and counts bytes as well as events to decide that it is busy | 27.7, 27.2, 28.6 |
| A cache of publishers' expanded keys (alone, batches of 13: 33.9 to 23.7 µs per signature; batches of 100: no gain) | 27.1, 25.7, 27.7 |

**Wrong guess.** I expected 60% fewer ticks to remove most switches. They fell only to 30,000 a second. Sampling the switches themselves showed the
poller in a blocking `epoll_wait`: a few streams carry many requests in few events, so it never counted as busy. Go's monitor thread was another 29% of them.
`perf record -p` also inflated the scheduler's share, to 22% in `finish_task_switch`; later profiles sampled whole cores.

**Not adopted, one run each against 35.5 µs.** A timer slack of 250 µs or 1 ms, which slows the monitor thread, gave 32.9 and 29.5 µs, but it applies per thread
and delays every timer. It was not repeated after the poller change. `GOMAXPROCS=2` gave 37.3 µs and twice the p99.

**A cost.** An HTTP/1.1 connection carries at most one request per tick, and fewer if the client misses a round. At 10 ms, 512 connections per replica
did not sustain 64,000 requests/s on the busy machine (p50 over 350 ms).

## Tick interval against latency

| `-tick-interval` | Four at once, two runs: CPU, µs | p50, ms | One at a time, one run, load average 75: CPU, µs | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 4 ms | 34.2, 35.3 | 11.7, 10.4 | | |
| 5 ms | | | 38.2 | 9.2 / 20.7 |
| 7 ms | 30.0, 31.0 | 15.1, 14.3 | 34.7 | 10.9 / 20.2 |
| 10 ms | 27.7, 28.0 | 19.0, 17.4 | 29.9 | 13.7 / 29.0 |
| 15 ms | 25.2, 25.4 | 24.9, 23.4 | | |
| First design, 4 ms | | | 45.8 | 10.4 / 23.3 |

**Wrong guess.** I made 10 ms the default, expecting the median to grow by half of each added millisecond. It grows by 0.9, probably because the
signature checks, the append and the proofs of a round run in sequence and grow with it. The default is now 6 ms, which has about the first design's median.
No run here had an idle machine, so none shows a read p99 under 20 ms.

## A signature per response or per tick

`go test ./protocol -run '^$' -bench ResponseSignature`, two runs. The per-tick figures include the tree and the paths.

| | Per response | Per tick of 1 read | 20 | 200 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| CPU per read, µs | 17.9, 18.6 | 18.1, 22.1 | 1.6, 1.6 | 0.52, 0.59 | 0.37, 0.39 |
| Path bytes | 0 | 0 | 160 | 256 | 352 |

A signature per response would about double the cost of a read over `stream`.

## Multi-key and conditional reads

60,000 keys a second, 10 ms ticks, the four at once, one run:

| `Cluster/` | Server CPU per key, µs |
| --- | --- |
| `read/stream` | 18.9 |
| `conditional/stream` | 19.5 |
| `eight-keys/stream` | 15.5 |
| `eight-keys/http` | 18.5 |

Skipping a 256-byte value saves its bytes and no measurable CPU; larger values were not measured. Eight keys per request bring HTTP to the cost of a stream.

## Fewer wake-ups per round

The host had changed to a newer EPYC, and other jobs kept the load average between 30 and 160. Unless stated, the builds of one table ran at the same time, three or
four times, in `Cluster/mix/stream`. Compare within a table only: one build used 18.6 to 25.1 µs, depending on how many other cores were busy.

**Wrong guess.** I expected the scheduler to be half of the cost, and planned one event loop per replica. In a whole-core profile of the side-by-side run, scheduling,
peer messages and the Raft log were a quarter. `GOMAXPROCS=1`, which has free hand-offs, used 25.7 µs against 31 to 35 (one run, on a saturated machine) and answered four times later.
One loop would also stop heartbeats during a slow sync or append, so the disk and the store keep their goroutines.

**A failed measurement.** At a load average of 120, six builds at once all used 21 to 24 µs with a p50 of 0.1 to 1 s: a starved server never sleeps.
`nice` had no effect, because each job had its own scheduler autogroup. The series below raised the autogroup's priority.

| Build, each adding to the previous | CPU per operation, µs | p50, ms |
| --- | --- | --- |
| Before | 30.9, 30.6, 30.4, 31.5 | 11.2, 11.3, 10.5, 10.2 |
| Inline Raft and signer, one write per peer and step, the round polls the sockets itself, proofs without allocation | 28.2, 27.3, 26.5, 27.3 | 10.7, 10.8, 10.3, 10.0 |
| **1 ms of timer slack** (aggregator-cpu.md), which slows Go's monitor thread | 24.1, 23.5, 22.8, 23.2 | 11.1, 11.1, 10.5, 10.2 |
| Instead of the slack, a goroutine in a raw `nanosleep`, so that the monitor thread backs off to 10 ms | 24.1, 23.8, 23.2, 23.4 | 10.8, 10.7, 10.1, 10.0 |

The parts of the second row ran alone only in the failed series, so their gains are not resolved. In the profile, the range proof's allocations had been 1%, and comparisons of hashes with zero 1.3%.
The sleeping goroutine saves another 4 to 6% on top of the slack (18.2, 17.8, 17.7 against 18.9, 18.6, 18.8). It is not adopted: it takes one of `GOMAXPROCS` and delays every stop-the-world pause by a signal.
`BenchmarkCluster` runs its servers from the test binary, which does not set the slack; these runs added it.

Timestamps at each stage showed that a tick of 6 ms took 6.7 ms at the median and 8 ms at p99, since Go rounds timers to milliseconds and the slack adds to that. Part of the slack's gain was therefore a longer tick.

| Data on tmpfs, each adding to the previous | CPU per operation, µs | p50, ms |
| --- | --- | --- |
| With the slack | 20.3, 23.5, 22.5 | 8.4, 8.8, 8.8 |
| **A timerfd for the tick**; a follower does its second checks before it polls | 20.9, 24.4, 23.5 | 7.9, 8.2, 8.1 |
| **The leader polls again just before it proposes** | 21.3, 24.6, 23.5 | 7.5, 7.8, 7.7 |

Over HTTP the last two together gave 7.8 ms and 55.5 µs against 8.6 ms and 56.3 µs (one run each, TLS handshakes included). Two HTTP clusters at once saturated the machine,
and there the new build had the worse p99: 445 and 712 ms against 240 and 172.

A round over `stream`, in median milliseconds after its start: the leader has polled at 0.2 and asked at 0.55, the followers have answered at 1.15, the batch is proposed at 1.8,
synced at 2.4, appended at 3.1, proved at 3.55 and answered at 3.7.

| Also tried | Result |
| --- | --- |
| **Syncing the spare Raft segment every 1 MiB** instead of once, in a stand-alone program, 15 times | The slowest concurrent sync of the log: median 3.9 ms against 9.5. Every 256 KiB: 4.3 ms |
| Profile-guided optimization | 26.0, 21.7, 20.3 µs against 25.1, 21.1, 19.8 |
| Huge pages for the Go heap, collapsed every 2 s | 26.5 to 26.9 µs against 22.6 to 22.9, the collapsing included |
| `GOGC=400`; `GOMAXPROCS=8` instead of 32 | 22.6 to 23.3; 22.2 to 22.8 µs, against 22.6 to 22.9 |
| Preallocated lists of writes, and a pooled buffer for write responses | 19.4, 18.9, 18.9 µs against 18.9, 18.6, 18.8 |

**Side by side**, with every node on 8 cores, of which other jobs used up to 40%. These builds include the faster signature checks, and the later ones the store's changes.
Except in the last column, Tallyrod's figure is from 5 s of the load, without a boundary or the final checks.

| CPU per operation, µs | Before; with the slack (at the same time, on 16 cores) | With the timerfd, one at a time | The same, whole run, all checks passed |
| --- | --- | --- | --- |
| `stream` | 28.8; 23.6 | 25.4, 27.4, 28.0 | 24.0 (read p50 9.7 ms, p99 48 ms) |
| HTTP | 52.8; 44.9 | 45.4, 43.8, 43.8, 43.2, 46.7 | 46.8 (read p50 13.5 ms, p99 333 ms) |
| etcd | | 150, 158 | |

So `stream` is 5.4 to 6.6 times below etcd, and HTTP 3.2 to 3.7 times. Over HTTP a round on those contended cores often outlasts the tick, and the leader's wait for its followers times out at the median.
Neither 512 connections per poller (from submission to signature 7.2 and 7.9 ms) nor leaving pollers with unsent responses out of the round's poll (8.8 and 8.8) clearly changed that (7.9 and 8.3).
The Raft log's sync took 0.5 ms at the median and 6 ms at p99. The slow ones mostly coincide with the validators' blocks, table flushes and each replica's store sync, since all 14 nodes share one disk.

A killed leader costs the same as before (median 0.52 s against 0.51). A 16 MiB write took 0.41 s against 0.36 (one run of 8).

Rejected without building them:

- Checking write signatures after the round, for the next one. By the timestamps, reads would gain about 1 ms and writes lose 5.
- Writing a public stream's responses on the signer's goroutine. A client that requests a TLS key update and stops reading would block it.
- Sharing the encoding of a hot key within a tick. All encoding is 4% of the profile, and most keys of a tick are distinct.

## The runtime, the Raft log and allocation

The aim was 15% less CPU over `stream`; **9.5% was reached**. Each row is `Cluster/mix/stream` with 1 ms of timer slack, without and with one change, at the same time,
at a load average of 25 to 110. Compare within a row only. Bold changes were kept.

| Change | Without, µs | With, µs | Mean |
| --- | --- | --- | --- |
| **The monitor thread never parks** (`GODEBUG=schedtrace`) | 31.6, 32.6, 31.1 | 30.4, 30.8, 29.6 | -4.7% |
| The same, on top of the next two | 29.7, 29.4, 31.2 | 28.8, 28.4, 29.6 | -3.9% |
| **`O_DIRECT` for the Raft log** | 31.5, 30.7, 30.4 | 30.9, 30.1, 29.9 | -1.8% |
| **Less allocation per write**: batches decoded without copies, lists sized once, pooled signature batches and write responses | 30.9, 30.1, 29.9 | 30.9, 29.9, 29.4 | -0.7% |
| **The three together** (without the pool of signature batches), nine runs | 28.8 to 32.5 | 26.0 to 29.3 | -9.5%; each run -8 to -10% |
| Raw system calls to read peer sockets and the timerfd | 31.6, 32.6, 31.1 | 32.2, 32.8, 31.6 | +1.4% |
| Profile-guided optimization, with the profiles of three servers in this benchmark | 28.2, 28.0, 28.1 | 28.8, 28.0, 28.7 | +1.5% |
| `MADV_HUGEPAGE` on the first GiB of the Go heap, three series of 3, 5 and 9 runs (means) | 28.1; 28.5; 27.7 | 27.3; 28.0; 27.3 | -3.0; -1.7; -1.6% |
| Huge pages for Pebble's memtables (`glibc.malloc.hugetlb=1`), five runs | 27.2 to 31.0 | 27.3 to 31.2 | 0% |
| `runtime.Gosched` in `PollRequests`, to spare its timer | 28.1, 31.3, 30.6, 31.7 | 28.1, 31.9, 31.3, 31.9 | +1.4% |
| `GOMAXPROCS=4` instead of 32 | 28.1, 31.3, 30.6, 31.7 | 27.4, 30.1, 29.3, 30.0 | -3.9% |

Under the side-by-side load, one build at a time for 7 s at a load average of 90 to 135, the three gave 28.7, 26.0 and 28.8 µs against 29.7, 29.8 and 28.2, which is too noisy to resolve them.
In its profile the monitor thread fell from 3.3 to 0.3%, and the Raft log's write and sync from 5.8 to 4.2%.

**The monitor thread** slows to one wake-up in 10 ms only after 50 wake-ups in a row. It parks whenever the process is idle, and the next system call restarts it at its fastest rate, which
a server did in every round. With `schedtrace` set it does not park. That is the gain of the sleeping goroutine above, without its costs. In return a blocked system call can keep
its processor for 20 ms, and an idle server's monitor thread keeps waking. With every node on 2 cores and 230 operations/s, the read p99 was 36, 26 and 29 ms with the three changes and 41, 30 and 29 ms without.
*Wrong guess:* hiding the socket reads from the scheduler would let the thread stay parked. It gained nothing, probably because the Raft log's sync restarts it anyway.

**Huge pages for the heap** need a large allocation at the start only to mark its addresses, and the p99 was worse in 10 of 17 runs. A host whose transparent huge pages are `always` should get the same gain.

**No `default.pgo`.** It gained nothing for the second time, and recompiling every package with the profile took 6 minutes of CPU. Aggregators and clients were not measured with it.

**A failed measurement, again.** Seven builds at once, at a load average of 135, all used 22 to 24 µs with a p50 of up to 1 s. The series above ran three at once.

Not built, with their share of the profile:

| Idea | At most | Why not |
| --- | --- | --- |
| Reading and writing streams on the round's goroutine | 2% | TLS can block in both directions |
| Sending the commit index with the leader's root | 3% | It delays every answer by an append; a longer tick buys the same |
| Sharing a hot key's encoded proof, or a view's range proof, within a tick | 1% each | The repeated ones are already in the processor's cache; the cost is the misses on the others |
| One signature batch per replica and round instead of two | 0.5% | |
| Pebble's value separation | 2% of a long run | Still experimental (directory-storage.md). Flushes and compactions are 0.3% of the 30 s run |
| `AnswerRecords` without the writer's lock | None | Only a bootstrap, an export or a listing calls it |

### Two fast paths that stay

One core, three runs each.

| Fast path | With | Without |
| --- | --- | --- |
| `takeSmallResponse`, a response of 2,000 bytes | 0.22 µs, 24 bytes allocated | 0.8 to 1.5 µs, 2,048 bytes |
| `awaitQuorum`, one attestation in turn with and without, mock aggregators' CPU included | 1,525, 1,230, 1,374 µs; 9.2 KB | 1,639, 1,357, 1,497 µs; 11.4 KB |

`awaitQuorum` also needs `takeSmallResponse`, which consumes nothing when it fails.

`FuzzSmallResponse` had failed once. It passed 1,650,000 inputs in 2 minutes. Of 400 runs with `-fuzztime 200ms`, 3 failed at the deadline with only "context deadline exceeded".
That is a race in Go 1.26's `internal/fuzz`, which compares the deadline's error with that of a child context that may not be cancelled yet. The first failure's output was not kept,
so this is its likely cause. A count, such as `-fuzztime 1000000x`, has no deadline.

## What remains

The profile of the side-by-side run over `stream`: read proofs 15%, signature checks 14%, `Sequence` 12%, peer messages 10%, the Go scheduler 8%, allocation 8% (spread over the
others), sending responses 5%, the Raft log 4%. Over HTTP, `sendto` is 30%, which on loopback includes the client's receive path, and `recvfrom` 4%.

## The side-by-side driver

immudb's default database refuses a 31st concurrent call. Limiting the driver to 28 held it to 2,431 operations/s, so the driver creates a database that admits 512.
etcd is most efficient when saturated: 136 to 163 µs against 174 to 201 µs at 30,000/s. The comparison uses the lower figures.
A first Tallyrod round at 10 ms, at a load average of 240 to 320, fell seconds behind and used 32.2 µs over `stream` and 50.7 µs over HTTP. The next two used 27.7 and 29.3, and 45.5 and 47.2.

## The side-by-side series at `6470612`

Three rounds of etcd, immudb, HTTP and `stream`, in that order, with the commands of docs/performance.md. Other jobs used 20 to 38% of the machine in the first round and 3 to 7% in the others.
Each `stream` run started while the HTTP run before it waited for its verdicts. Every Tallyrod run passed every check.

| System | Offered/s | Completed/s | Read p99, ms | CPU per operation, µs |
| --- | --- | --- | --- | --- |
| etcd 3.7.5, 3 nodes | 50,000 | 35,272; 47,647; 45,500 | 3,328; 572; 891 | 171.5; 150.1; 152.3 |
| The same, used for the ratios | 80,000 | 43,131; 51,697; 48,463 | 6,828; 4,391; 5,203 | 150.9; 140.2; 144.0 |
| immudb 1.12.6, 1 node | 7,000 | 6,702; 6,990; 6,923 | 374; 58; 101 | 606.2; 605.2; 641.2 |
| The same, used for the ratios | 14,000 | 7,759; 7,616; 8,112 | 4,799; 5,005; 4,343 | 558.3; 574.5; 551.0 |
| Tallyrod, 3 servers, HTTP | 64,000 | 63,267; 63,395; 63,405 | 243; 40; 29 | 43.7; 44.4; 43.5 |
| Tallyrod, 3 servers, `stream` | 64,000 | 63,396; 63,537; 63,573 | 20; 199; 19 | 26.3; 25.4; 24.8 |
| With aggregators and validators, HTTP | | | | 63.9; 64.9; 63.6 |
| With aggregators and validators, `stream` | | | | 47.0; 45.9; 44.5 |

| Times less CPU | Target | Each round; a miss is bold |
| --- | --- | --- |
| HTTP against etcd | 3 | 3.5; 3.2; 3.3 |
| HTTP against immudb | 10 | 12.8; 12.9; 12.7 |
| `stream` against etcd | 6 | **5.7**; **5.5**; **5.8** |
| All nodes, `stream`, against etcd | 2 | 3.2; 3.1; 3.2 |
| All nodes, HTTP, against etcd | 2 | 2.4; 2.2; 2.3 |

Both peers are 5 to 14% more efficient at the higher rate, where they are saturated and their latency is queueing. A trial on a busier machine agreed: etcd 157.9, 147.6 and 142.5 µs at 50,000, 64,000 and 80,000/s,
and immudb 535.5, 563.0 and 512.3 µs at 7,000, 10,000 and 14,000/s.

**`stream` still misses its target, by 3 to 9%.** Against etcd at 50,000/s, the rate of the series at `2da4a9c`, it would be 6.5, 5.9 and 6.1 times (then 5.4, 5.9 and 5.3).
The servers' own figures did not fall between the two series, and the peers' at the old rates rose by 7 to 32%, so the machine was probably slower.
Alternating with the code before the three changes, 8 s each under this load over `stream`, the servers used 25.2, 25.4 and 25.6 µs against 27.1, 29.5 and 25.9: 1 to 14% less.

`BenchmarkVerifyRead` at the same commit: 113, 104 and 108 µs without a cache, and 9.3, 9.8 and 9.4 µs with every signature cached.

## The first side-by-side series

It flattered `stream`: a saturated machine batches more work into each wake-up, which is the likely reason. `docs/performance.md` has a later series on a quieter machine.

**The machine was shared, at a load average of 200 to 400.** The rates and latencies below therefore describe the machine more than the systems,
and the CPU figures are approximate. Runs 1 to 3 are in order; the machine stalled for seconds during Tallyrod's first run and the peers' second.

| System | Offered/s | Completed/s | Read p99, s | CPU per operation, µs |
| --- | --- | --- | --- | --- |
| etcd 3.7.5, 3 nodes | 50,000 | 38,536; 14,640; 31,555 | 1.5; 12; 2.9 | 151; 159; 163 |
| immudb 1.12.6, 1 node | 7,000 | 6,589; 2,198; 6,198 | 0.38; 12; 0.91 | 475; 453; 479 |
| Tallyrod, 3 servers, HTTP | 64,000 | 14,100; 60,629; 47,178 | 41; 0.55; 4.1 | 86.8; 52.1; 56.6 |
| Tallyrod, 3 servers, `stream` | 64,000 | 43,776; 63,342; 63,255 | 8.4; 0.36; 0.36 | 33.4; 31.4; 30.8 |
| With aggregators and validators, HTTP | | | | 151.6; 82.3; 87.4 |
| With aggregators and validators, `stream` | | | | 64.9; 61.1; 60.2 |

With TLS, one run each, the servers used 28.4 µs over `stream` and 59 µs over HTTP, so its cost is within the noise.

| Times less CPU | Target | Default tick of 6 ms | `tick_interval: 10ms`, two runs at a load average of 100 to 180 |
| --- | --- | --- | --- |
| HTTP against etcd | 3 | 1.7; 3.1; 2.9 | 3.0; 3.1 |
| HTTP against immudb | 10 | 5.5; 8.7; 8.5 | 11.2; 9.0 |
| `stream` against etcd | 6 | 4.5; 5.1; 5.3 | 4.9; 5.0 |
| All nodes, `stream`, against etcd | 2 | 2.3; 2.6; 2.7 | 2.4; 2.4 |
| All nodes, HTTP, against etcd | 2 | 1.0; 1.9; 1.9 | 1.9; 1.9 |
