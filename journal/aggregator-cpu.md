# The aggregators' CPU

**Decision.** Aggregators verify signatures in batches with curve25519-voi, batch the attestations' fsyncs, and run with 1 ms of timer slack. The vectorized verifier is removed.
The figures below predate confirmation, which replaced the 50 ms pages with a stream of ticks and ended the deferred socket reads ([cosigning.md](cosigning.md)).

## Problem

At Woodvale's load the 4 aggregators took 61 µs per operation, against a roofline of 15. Each operation causes 0.25 replayed writes and
0.17 to 0.38 copies of an attestation. A boundary of 1,000,000 attestations took 32 s on separate machines, though `BenchmarkIntake` did 160,000/s.

The first profile (45 s of `scenarios/woodvale.yaml`, 143 s of samples; 720,000 replayed writes and about 1,090,000 copies):

| Share | Where |
| --- | --- |
| 32% | Signature batches: 32 µs per write, 20 µs per attestation |
| 23% | The HTTP and TLS path of attestations, 30 µs each |
| 13% | The store: trie, memtable, flushes and compactions ([directory-storage.md](directory-storage.md)) |
| 7% | The fsync of attestations. Between boundaries a batch held about 5 |
| 6% | The scheduler |
| 2% | Comparing views with the log |
| 1% | Garbage collection |

**Wrong guesses.** Distinct views, gossip, the collector and polling the validators were all suspects, and none is above 2%. A confirmed view
is neither verified, stored nor gossiped.

## Method

The machine had a load average of 50 to 190 from other jobs. So old and new ran **at the same moment**, as separate devnets with one
`tallyrod load` each, and the figures are the CPU time of their aggregators over 10 s. The offer was 4,000 writes, 5,000 reads and about 3,000
attestations per second over TLS. Most devnets were starved, and completed 13 to 100% of it, so only the ratios within a run count.

## Changes

| Change | Gain alone, three runs |
| --- | --- |
| Verify batches with AVX-512 IFMA | 8; 13; 7% less CPU here, where batches were small. Per signature, below |
| Start a batch of attestations after 20 ms or at 127, not after 2 ms; release waiting views on replay, not by a 5 ms poll | 5; 21; 25%. With the first row, `BenchmarkIntake/confirmed` went from 179,000; 198,000; 185,000 to 267,000; 313,000; 299,000/s |
| 1 ms of timer slack | 21; 19; 14%. Validators 25; 30; 30% |
| A page every 50 ms, not 25 | 5; 6; 4%. 100 ms gave 4; 9; 5%, and would delay every fresh view and conviction by up to 50 ms more |
| Between bursts, read the sockets once per batch | 14; 21; 15%, in alternating runs that carried the load (their servers' CPU differed by -15; -12; +3%, so part is noise). Three starved runs showed nothing: the transport defers only above 2,000 requests/s |
| No wait for a view while the replay has a backlog | `BenchmarkIntake/unknown` does 55,000/s with the wait (one run), and 206,000; 219,000; 213,000/s with the timeout set to 0 |
| Cache `HeadAt` | `BenchmarkIntake/confirmed` 267,000; 313,000; 299,000 to 297,000; 314,000; 306,000/s, and 28% fewer allocated bytes. `HeadAt` was 7% of an aggregator at ten times the load |

### Signatures

**This change was removed again.** It was a second implementation of Ed25519 verification, in assembly and without a review, where a wrong acceptance on
the servers would convict an honest provider. The project uses well-kept libraries for that, at the cost below. The runs in this file that follow the change include it.

`protocol/internal/ifma` computes on 8 points at once in radix 2^51, with three assembly functions. It has one accumulator for each 4-bit window,
so a point's table stays in the L1 cache and the memory does not depend on the batch. It needs no table per key.
`BenchmarkSignatureBatch`, µs per signature with recurring keys, alternating on a busy machine:

| Batch | curve25519-voi (`GODEBUG=cpu.avx512ifma=off`) | IFMA |
| --- | --- | --- |
| 2 | 37; 38; 48 | 59; 53; 62 |
| 24 | 22; 23; 23 | 15; 12; 14 |
| 128 | 20; 18; 21 | 6.5; 9.6; 6.2 |
| 512 | 16; 15; 18 | 5.3; 8.0; 5.0 |

I had estimated 3.5 µs. A quarter of the time is SHA-512 and scalar arithmetic, and the 252 final doublings, which use one lane's worth of the 8, cost about
80 µs per batch. Not built, at an estimated 0.5 µs per operation in all: doubling one point across 4 lanes, and a squaring function.

This is our own cryptographic code, so its part is narrow. It only accepts whole batches; the library decides every refusal, and all
evidence and ledger signatures. The tests compare the field with big integers at the carry limits, and the verdict with the library's for every flipped bit,
every encoding of small order, points of mixed order, and errors that would cancel without the random coefficients.

### Timer slack

pprof does not sample Go's monitor thread; `perf` showed it at 26%. After each wake-up it sleeps up to 50 times for 20 µs, and a
timer is costly in a virtual machine. The 26% was inflated by `perf -p`, which adds work to every context switch; `perf -a` does not.

The kernel adds a thread's timer slack to each sleep. The monitor thread exists before any of our code runs, setting another thread's slack needs `CAP_SYS_NICE`, and
`syscall.AllThreadsSyscall` is unavailable with cgo. So the node sets the slack and executes itself again, for 12 ms more at its start.
In one run, 0.5 ms gained 18% and 2 ms 31%. I chose 1 ms, because every timer may be that late, and so may the hand-off of a processor from a blocked system call.

## A million attestations

The load generator is a closed loop of 768 attestations per shard, so a boundary lasts the count times the latency, divided by that concurrency. An attestation whose view was beyond
a lagging replay waited 250 ms, which limits 28 shards to 86,000/s. The run of 32 s recorded no replay lag, so this explains it only in part and by inference; its generators were also 30 s behind.

With the first three changes, two groups of 8-core aggregators took 1,088,000 attestations from 20 shards in 7.7 to 12 s (one run). They used 2.3 to 3.2 cores each,
and the shards were 80 to 90% busy: the senders were the limit.

## Result

Woodvale's traffic on 200,000 keys with 7 validators and no forks, 30 s with one boundary, in this order on a nearly quiet machine. The new binary also has the
changes of the same day to the store, the transport and the SDK.

| | New | Old (`ae44953`) | New |
| --- | --- | --- | --- |
| Aggregators, CPU per offered operation | 33.3 µs | 55.9 µs; it fell behind in the last 10 s | 28.1 µs |
| Boundary of 110,000 attestations | 2.53 s | 8.43 s | 2.26 s |

That is about twice the roofline. In the last profile under this load, before the cache and the deferred reads, a third was the HTTP and TLS call of each attestation,
a fifth signatures and an eighth the store. I did not try a preallocated attestation file, for at most the 4% that its fsync takes.

100 cheats at 2,000 writes and 6,000 reads per second, one run each: attestation to conviction took 6.41 s at the median and 6.61 s at p99, against 6.36 and 6.78 s
before. `saved` had a p99 of 8.54 s in both.
