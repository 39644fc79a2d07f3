# Edges

**Decision.** Stateless edges hold the phones' connections and send one batch per tick to a server. Servers advertise them; a client stores its two preferred ones,
hedges after 1 s, and falls back to the servers. Read replicas stay, for shared connections and for released clients. The target of 110 µs per operation on all nodes is
missed: one run on separate machines used 272.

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

Fixed costs dominate every system at these rates, and the tails say more about the machine than the design. The comparison at full load is open: replace `edges` with `replicas` in
`scenarios/woodvale-phones.yaml`.
