# CPU of independent sessions

**Decision.** Edges keep Go's `crypto/tls` and the kernel's TCP. A session that resumes on the day of its ML-KEM exchange uses X25519 alone. An edge accepts without Go's poller,
writes responses on the goroutine that built them, and has its heap on huge pages. The target of 110 µs per operation on all nodes is missed; [edges.md](edges.md#full-load) has the final runs.

## Problem

At Woodvale's load from 108,000 independent clients, all nodes used 272 µs per operation and the edges 155. A profile of an edge with the kernel's stacks was flat:
handshakes with accept and close 37%, reading requests 15%, the scheduler 11%, writing responses 9%, batches 9% and garbage collection 7%.

## Roofline per session

The measured column divides one edge's CPU by a `perf` profile, in a run at full load at `2faf3a0`: 92 µs per operation, and 17.8 operations and 21 requests per session.
The floor keeps only what TLS, the kernel and the signature checks took there, so it is that of these machines and of this protocol.

| Part | Measured, µs | Floor, µs |
| --- | --- | --- |
| X25519 (91 µs in a loop on another machine) | 130 | 130 |
| Rest of the resumed handshake | 197 | 197 |
| Accept and close | 101 | 101 |
| Receiving and sending in the kernel, above the device | 174 | 174 |
| Handing packets to the tunnel's device | 85 | |
| Parsing, decrypting and encrypting requests and responses | 297 | |
| Batches and assembly | 179 | |
| Streams to the servers, forwarded writes and the relay | 127 | |
| Go's scheduler | 240 | |
| Garbage collection, stack growth and the rest | 96 | |
| Servers (floor: the estimate in edges.md) | 602 | 240 |
| Aggregators (the same) | 847 | 280 |
| Validators | 78 | |
| Sum; per operation | 3,153; 177 | 1,122; 63 |

So 110 µs would leave 840 µs per session for all that is not in the floor, which now takes 2,030. No row of an edge is over 10% of the sum.

The tunnels add 5% to an edge's own process. Their daemon and its interrupts take a further 1.2 cores on each edge's machine, more than the edge's 0.7, and are in no figure.

## What was tried

One machine's speed changed by half between consecutive runs. So each row ran two edges side by side on one machine of 8 cores, with 8,000 operations a second each, once for 20 s.
Their shares of the clients differed by up to 9%, and I estimate that the larger share alone saves 3 to 4% per operation.

| Change to the second edge | First; second, µs per operation | Its share | Decision |
| --- | --- | --- | --- |
| ML-KEM in every resumption, as before | 137.4; 138.7 | +9% | Off: about 5%, and 8% by the earlier profile. `repeat_mlkem` selects it |
| Eight pollers that write the responses, as before | 128.6; 128.9 | +7% | Replaced: about 3% |
| Huge pages | 108.5; 104.2 | -7% | Kept: about 7% |
| Without growing each new stack in one step | 114.9; 111.8 | +6% | No gain, so that was removed |
| `GOMAXPROCS=2` | 118.5; 106.4 | Equal | Not the default, because a flood or a boundary needs the cores. Alone, with 1, the p99 was 280 ms |
| A tick of 3 ms | 107.0; 114.3 | Equal | Not adopted |

Accepting without Go's poller, closing without two goroutines, deferring all pollers when they are busy together, and the smaller batch were not measured alone.
With the first two rows they took one edge from 129 to 94 µs in consecutive runs, the second of which had fewer relayed calls, and its allocation from 53 to 33 MB/s.

**Resumption without ML-KEM.** TLS 1.3 mixes the ticket's secret into every key, so a chain of resumptions that began with ML-KEM stays secret from a quantum computer that has only a recording.
What is lost is forward secrecy against one that also steals a ticket or the ticket key, so each client repeats ML-KEM daily. The server decides, from a mark in the ticket, which also serves browsers.
`BenchmarkHandshake`, both sides together, once on a busy machine: full 754 µs, resumed with ML-KEM 652, without 506. TLS 1.2 would resume without any key exchange, and without forward secrecy; it was not built.

**The clients** went from 452 µs per operation, in an overloaded run, to 378. Their profile is flat too: verifying reads 17%, connecting 15%, sending and receiving 14%, the scheduler and the collector 11%.
Once they took 1,240 µs: with one edge and repeated runs, `connect` searched ports held by `TIME_WAIT` sockets. A load machine needs a low `net.ipv4.tcp_max_tw_buckets`.

**Wrong guess.** I expected one poller to remove most context switches. They fell only from 5,450 to 4,350 a second, and the scheduler's share rose.

**Not built**, each with its estimate from the profile:

| Option | Saves of an edge | Why not |
| --- | --- | --- |
| Accepting and handshaking only at ticks | 12% | Adds 3 ms to the first reads, which set the p99 |
| The handshake as a coroutine of the accepting goroutine | 4% | It must not block on the queue of key exchanges |
| Postponing the boundary query that follows an attestation (a session makes 1.7) | 2% | Changes the schedule that G2 depends on, in both SDKs |
