# Hedging, retries and failover in the Go SDK

**Decision.** One loop, `routing.Call`, serves servers, aggregators and status queries. It keeps as many attempts running and not late as results are missing. Lateness follows the measured round trip and the bytes that move.
A client stays with the replica that answered it last. [The package comment](../internal/net/routing/doc.go) has the rules.

## Problem

The first release had three loops and a fixed hedge delay of 200 ms. A handshake and a request at a round trip of 150 ms already exceed that. A large transfer looked like silence, and a refusal was final.

## Measurements

A devnet of 3 servers with TLS, on a 32-core VM at a load average of 40 to 80 from other jobs. A TCP proxy before each server added the delay, limited the rate or dropped the bytes. Validators and aggregators had no delay.
One run each unless three are shown.

| | First release | Now |
| --- | --- | --- |
| Server connections of a returning session of 10 reads, at 1, 150, 400 and 600 ms | 1, 3, 6, 7 | 1, 1, 1, 1 |
| The replica falls silent at 1 ms: slow reads among the next 20 | 4, 4, 4 | 1, 1, 1 |
| The slowest of those reads | 237, 222, 222 ms | 224, 235, 227 ms |
| 16 MiB download at 4 Mbit/s | fails at 10 s, 4 connections | 35.3 s, 1 connection |
| 16 MiB upload at 4 Mbit/s | fails at 10 s, 3 connections | 35.6 s, 2 connections |

Routing alone gave 1, 2, 2 and 3 connections. The rest came from the transport's `PrefersOneConnection`, which lets a relayed query wait for the open connection.
A first session at 600 ms still opened 3. The likely cause is that its first sample came from a validator without delay.

## The usual read must stay outside the loop

The first version ran every read through the loop, with the first attempt on the calling goroutine. I guessed 1.5 µs for its contexts and timer. The profile put about 13 µs there, and 3 µs in the default timeout.
Now the balancer sends on an open connection and waits one hedge delay with a socket deadline. Only a request that is still unanswered enters the loop, which therefore needs no inline attempt.

| Client CPU per confirmed read, 128 readers, alternating runs | Three loops | One loop |
| --- | --- | --- |
| Every read enters the loop | 132, 149, 114 µs | 188, 173, 167 µs |
| Only late or failed reads do | 120, 113, 117 µs | 118, 121, 118 µs |

The machine was noisy: a later series of the first row gave 166, 148 and 126 µs against 197, 147 and 134 µs.

## Not built

- A first estimate from the TCP handshake. Behind a proxy that terminates TCP nearby it is near zero, and every first request would be hedged. The cost of 600 ms is that a new client waits up to 1.4 s for a silent replica.
- Storing the last replica. Clients would never return to a restarted one. A stored seed with rendezvous hashing does, at the cost of one failover per session while the replica is down.

## The other hedging loops

| Code | Outcome |
| --- | --- |
| `ledger/rpc` | Uses `routing.Call` with a fixed `HedgeDelay`. A submission counts a refusal as one of its three results, so a full ledger gets no more requests than before |
| The relay's attestation batches | Likewise, and `routing.Node` has replaced its own table of slow aggregators. One is asked last for 5 s instead of 2 s. After an answer that matches nothing, the spare starts when the others have answered or are late, not at once |
| `edge/upstream.go` | Already used `routing.Balancer` |
| `follow.Selector` | Stays. It serves an endless transfer and keeps measuring every source's throughput, which a call that ends at its first results cannot do. It also has no clock, so the simulator runs it |
| The relay's polls for progress and status | Stay. Each is one endless long poll or periodic query that moves to the next node, without hedging |
