# Why one machine completed only 62 to 78% of 116,000 operations a second

**Found by** a model-run benchmark with 5,000,000 keys on shared connections ([time budget](time-budget.md#more-data-on-one-machine)). Reads took 20 s although 8 of 32 cores were idle.

## Cause

The limit was in the client's process. Throughout the collapse the servers took 8 ms from submission to agreement and 5 ms more to the confirmation, refused nothing, and held about 1,000 reads.

1. **A backlog in the Go SDK sustained itself.** A call that finds an idle connection needs no goroutine or timer. Once a garbage collection or a pause had put more calls in flight than there are connections, none found one. Each then took the hedging path, and the process used about 250 µs of CPU per call in place of 130.
   Goroutine profiles showed 20,000 calls waiting for a connection, and up to 5,000 waiting for the pool's mutex *while they held one*. The pool had 85% of the mutex profile. The rate fell to about 65,000 a second, below the offered one, so the backlog never ended. Writes waited behind the reads, and deletions timed out and were forced.
2. **`deferStalledDials` visited all 2,048 connections** under that mutex whenever a few calls waited.
3. **The load generator started every read from one goroutine.** In five of six runs it fell seconds behind its schedule at 80,000 to 110,000 operations a second, with few calls in flight and nothing shed. The report counted that as latency.

## Options

Each ran three times on an idle machine with 32 cores, at 108,000 reads and 8,000 writes a second. The first four rows had 1,000,000 keys, and compare only loosely because the collapse began at different times. The others had 150,000 keys and a pause of all servers for 0.5 s, and ran alternately.

| Change | Thousands of operations a second with a backlog | Recovered |
| --- | --- | --- |
| None | 49 to 67; 78 to 95; 94 to 99 | Never |
| 5,000 connections to each server | 78 to 112; 98 to 105; 85 to 112 | Never |
| The scan ends after three busy connections | 50 to 68; 61 to 74; 20 to 30 when the host withheld half of the CPU | Never |
| That, and one dispatcher for each 25,000 reads a second | 56 to 67; 66 to 73; 31 to 47 likewise | Never |
| Those two (the base of the next rows) | 56 to 64; 61 to 81; 67 to 78 | Never |
| The generator uses four `Network`s | 85 to 96; 98 to 108; 97 to 104 | Never |
| **Reads wait in the `Limiter` at three quarters of the connections** (chosen) | 86 to 117; 106 to 125; 103 to 128 | Not in 20 s; within 10 s; within 10 s |
| Both | 101 to 130; 116; 116 | Within 10 s; 5 s; 5 s |

Only the limit ended the collapse. No call failed with it, against 350 to 2,400 without. Four `Network`s were left out, because they would hide a limit of the SDK.

**Wrong guesses.** The key count, the publishers' skew and the ledger's outage looked like the cause, and the servers' single round loop like the limit. The collapse needs none of them. The scan looked like the whole cause in the code, and gained nothing measurable by itself. Neither did the dispatchers, while the pool was the lower limit.

**Cost.** A process whose reads are bound by latency has 2,304 of them in flight with three servers and default options, in place of 3,072. `MaxConnections` raises that. No limit is below 256, so a phone never meets it. The TypeScript SDK has no pool of its own.

**Tests.** `TestBacklogOfReadsLeavesConnectionsForAWrite`, which fails without the limit, and `TestDispatchersDivideTheReadsAndSessions`. The first was flaky while its warm-up left connections unopened.

## At full size

The original scenario was not kept. This one is `scenarios/woodvale.yaml` with 5,000,000 keys, a publisher skew of 1.25, 108,000 reads and 8,000 writes a second for 90 s, `attest: on_close`, no fork or cheat, and a `ledger_outage` of 50 s at 20 s. The commits alternated. The new build also has the other changes to connections up to `f63bdb3e`.

| | `73e681da` | New |
| --- | --- | --- |
| Core-seconds that the host withheld | 410, 1, 2 | 221, 1, 4 |
| Thousands of operations a second during the load | 42, 64, 62 | **82**, 116, **106** |
| Shed, millions of 10.44 | At least 2.9, 3.4, 3.0 | **1.9**, 0, 0 |
| Failed calls | At least 8,022, 1,936, 528 | 0, 0, 0 |
| Read p50 | Over 1 s throughout | **13 s**, 24 ms, **5 s** |
| Read p99 | Over 1 s throughout | **17 s**, 531 ms, **8 s** |
| Write p99, ms | Not measured | 383, 142, 324 |
| CPU per operation of the nodes; of the clients, µs | Not measured | 111, 75, 88; 184, 135, 167 |
| Longest time from an epoch's end to its verdict, s | 42, 62, 66 | 42, 64, 47 |

The old runs were stopped once the verdicts of the load's epochs were final, so they have no report. The new ones passed every check, except the first for its completion.

**What remains.** This load is about the machine's capacity. In the third run the clients took 18 cores and the nodes 9, with 4 idle, and the backlog grew slowly. With a backlog, the `Limiter`'s mutex is first in the clients' mutex profile, and four `Network`s recovered faster than one.

**The verdict that took 194 s was not reproduced.** Here every late verdict was due during the ledger's outage of 50 s, and the others took 15 to 17 s.
