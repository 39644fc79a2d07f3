# Edges

**Decision.** Stateless edges hold the phones' connections and send one batch per tick to a server. Servers advertise them; a client stores its two preferred ones,
hedges after 1 s, and falls back to the servers. Read replicas stay, for shared connections and for released clients. The target of 110 µs per operation on all nodes is
missed: separate machines use 175 to 183. [edge-cpu.md](edge-cpu.md) and [edge-latency.md](edge-latency.md) have the work that followed the first version, which the next sections describe.

## Problem

A process holds about 16,000 connections, and Woodvale has 108,000 clients online. Each further read replica holds the signing key and the directory, applies every write
and joins every round of the leader, and there can be 32 at most.

## Design

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| Range proofs | The edge caches the latest nodes of each level, gets each tick's leaf hashes, and names the few older nodes that a view needs | A proof per view from the server: nearly every read has its own view size, so the server's work would grow with the reads |
| Confirmation | The server holds a batch if every read takes one; otherwise the edge asks afterwards | Two batches per tick fetch hot keys twice. Always asking afterwards costs a call per tick |
| Whatever a batch lacks (a blob, a hash after a gap) | Forward that read unchanged | A second protocol for each case |
| Discovery | An unsigned list from the servers, asked for by digest | The ledger's configuration: released clients decode it strictly, it holds 32 endpoints, and each change needs the owner. Self-registration: anyone could collect the clients' reads |

The server cannot check an edge's root and need not: a root only proves that its nonces existed before the tick.

## Roofline per session

A session has 17.8 operations and about 21 requests. These are estimates from unit costs, except the key exchange, which was measured.

| Part | µs |
| --- | --- |
| Key exchange, also when resumed: X25519 87 to 133, ML-KEM-768 96 | 185 |
| Rest of the handshake, accept and close | 160 |
| 21 requests over TLS at 21; assembling 16.7 responses at 3 | 490 |
| Servers: 16.7 proofs at 5, 1.1 writes at 140 | 240 |
| Aggregators: 4 replays of 1.1 writes at 40, 3 copies of 1.9 attestations at 18 | 280 |
| Sum; per operation | 1,355; 76 |

One run at full load on separate machines (5 voters, 8 edges, 108,000 clients online, 64,000 operations a second) used 17.4 cores, 9.9 of them on the edges: 272 and 155 µs
per operation. Reads took 42 ms at p50 and 80 ms at p99. An edge's batch took 32 ms of that: 13 in the server, 10 for the confirmation and 9 on the links.

A profile of one edge with 7,000 connections and 4,000 operations a second, on a busy 32-core VM, had 142 µs per operation. Handshakes took 25%, `sendto` 19%, reading requests 10%,
batches and assembly 8%, the stream to the servers 8%, accepting and closing 7%. A handshake cost 620 µs there, and its key exchange twice what it does in a loop.
So the gap is in the kernel and in TLS, not in the proofs.

## What was tried

Unless stated, these ran on that VM while other jobs oversubscribed it. CPU times of such runs differed by more than any one change, so they are not compared.

| Change | Result |
| --- | --- |
| Full load on one 32-core machine | Collapsed at once to a twentieth of the rate. The clients cost about 420 µs per operation, or 27 cores. Their own delay caused hedges, the hedges handshakes, and the load processes ran out of files |
| Dividing the bound on calls in flight among the load processes, a source address per client, a resident heap | `connect` had taken 11% of the clients' CPU in the collapse. Garbage collection fell from 8% to 2% of their profile. Not timed separately |
| Spreading confirmed sessions' attestations over half the window | Before it, a run at 4,000 operations a second that reached a boundary had 1.90 connections per session and a read p99 of 799 ms. In the run of the next row, p99 stayed at 44 ms across a boundary. Three alternating pairs at half of Woodvale's load, for this change alone, gave no answer: the host withheld 3 to 17 cores, and only two runs, both with the change, recovered from their first stall |
| Hedging after 1 s instead of 200 ms, and closing spare connections | In those pairs, 54,000 sessions held 94,000 to 100,000 files after a stall, because each had tried a second edge, three servers and the validators. Afterwards, at 4,000 operations a second with a killed edge, a paused edge, a boundary and a killed leader, every operation completed. The price is a read of 1.1 s for the clients of a paused edge |
| No goroutine for a connection that only the poller serves | Resident memory of an edge with 7,000 connections: 412 MB without it, 181 and 191 MB with it |
| Checking deadlines less often on a full poller | That check was 2% of an edge's profile at 7,000 connections, and 2.5% of a core at 14,000. It is no longer among the first 130 entries |
| P-256 in place of X25519, expected to be twice as fast | 87 to 90 µs against 87 to 133. Not adopted |
| X25519 without ML-KEM | Would save about 9 µs per operation by the profile. Not adopted, since it exposes recorded reads to a future quantum computer. `GODEBUG=tlsmlkem=0` on the edges selects it |

Not tried: accepting without Go's poller (at most 2% by the profile), longer relay batches, and copying state proofs without decoding them (2 to 3%).

## Edges, read replicas and etcd

One run each, with independent TLS clients, 3 voters and Woodvale's sessions per operation, on the shared VM. The etcd row is from `benchmarks/peers`, with gRPC.

| Online; operations/s | System | Servers and edges, µs per operation | All nodes | Read p50; p99, ms | Load average afterwards |
| --- | --- | --- | --- | --- | --- |
| 7,000; 4,000 | One edge | 328 + 162 | 819 | 14; 26 | 48 |
| | One read replica | 578 | 876 | 19; 77 | 143 |
| 12,000; 7,111 | One edge | 158 + 118 | 438 | 14; 39 | 23 |
| | One read replica | 397 | 573 | 23; 269 | 63 |
| | etcd 3.7.5, 3 nodes, on all cores | 857 | 857 | 2.5; 506 | 32 |

Fixed costs dominate every system at these rates, and the tails say more about the machine than the design.

### Read replicas, alternating

At `2efc89a`, on one shared 32-core VM with `GOMAXPROCS=4`: 27,000 clients online, 16,000 operations a second on 50,000 keys for 25 s. Every operation completed. This was not run at full load.

| Beside 3 voters | All nodes, µs per operation | Read p50, ms | Read p99, ms |
| --- | --- | --- | --- |
| 2 edges | 333; 290; 342 | 15.7; 16.5; 15.6 | 36; 35; 29 |
| 2 read replicas | 337; 369; 383 | 11.8; 12.5; 11.6 | 33; 34; 72 |

### etcd, alternating

Three etcd 3.7.5 nodes on machines of 8 cores held 54,000 readers and 1,000 publishers, at 18,360 of 20,000 files each. Both systems were offered 32,000 operations a second on 100,000 keys of 208 bytes for 30 s.
The driver ran as five processes (`-shard-count 5`), each with a fifth of the keys. Tallyrod had 4 edges, and its build had the preference for the leader that was dropped afterwards.

| System | Completed a second | CPU per operation, µs | Read p99, ms |
| --- | --- | --- | --- |
| Tallyrod, all nodes | 32,000 in each | 225; 230; 225 | 84; 90; 90 |
| etcd | 29,200; 30,900 | 391; 370 | 3,500 to 4,000; 1,200 to 2,400, by process |

That is 58 to 62% of etcd's CPU, so the target of half is missed. Tallyrod's fixed cost per tick is the difference: at twice the clients, which etcd cannot hold, it uses 175 to 183 µs.
Two further etcd runs lost four of the five processes: one to my script, which started them too early, and one to etcd's `too many requests`. At that fifth of the load etcd used about 900 µs.

## Full load

`scenarios/woodvale-phones.yaml` for 40 s at `55795ee`, with 3 voters, 4 aggregators and 8 edges each on a machine of 4 cores, 7 validators on one, and 14 load processes.
The runs ended without the drain, so G1 and G4 could not pass and later verdicts were not seen. The other checks passed.

| Figure | Target | Three runs |
| --- | --- | --- |
| Completed and confirmed | 99.9% | All 2,560,006 |
| Read p50, ms | | 38; 54; 50 |
| Read p99, ms | 50 | 123; 146; 133 |
| A bare TCP handshake between five pairs of the machines meanwhile, p50, ms | | 1.5 to 3.4; 2.0 to 5.0; 2.7 to 4.5 |
| The same, p99 | | 9 to 16; 9 to 33; 9 to 40 |
| All nodes, µs per operation | 110 | 183; 181; 175 |
| Edges; aggregators; servers | | 90, 88, 81; 54, 52, 52; 36, 39, 39 |

The p99 is worse than the first version's 80 ms. That run had machines of 8 cores and other hosts, and the two versions were not compared at full load on the same machines.

With `attest: epoch_boundary` and 100,000 keys, two boundaries of 109,800 attestations took 1.49 and 1.67 s, and one at `2faf3a0` took 1.84 s. None failed.

## Adding and removing an edge

At a quarter of the load on one machine (`179bdfd`), one of three edges was replaced in the list at 5 s and stopped at 20 s. In both runs of 60 s, all 960,000 operations completed and every check passed.
The slowest read took 0.8 and 1.2 s, and the p99 was 116 and 184 ms. A client moves to the added edge only in its next session, so that had 2 connections at the end where readers return after 53 s, and 4,905 where they return after 3 s.

Before that commit, only one session in 16 asked for the list, so a client kept trying a removed edge. Now a session that its second edge answers asks at once.
