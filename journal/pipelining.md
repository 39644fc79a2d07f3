# Pipelining a session's calls

**Decision.** The Go SDK pipelines overlapping short calls on its one HTTP/1.1 connection. A node starts up to 8 of them at once and answers in order.

## Problem

A Woodvale session reads every 1.8 s at random, so its calls overlap: 1.5% of the reads at a latency of 30 ms (counted in a history), and about a third at a round trip of 600 ms.
They took turns on the connection, and opened another after a round trip and 100 ms. Nearby, the overlapping reads took up to twice as long, and there are enough of them to set the p99. Far away, a session had 1.27 connections.

## Options

| Option | Verdict |
| --- | --- |
| A longer wait for the turn | One connection, but each overlap costs a round trip. Not built |
| The `stream` transport or HTTP/2 for phones | A node needs two goroutines and their buffers for each such connection, and a stream has heartbeats. Not built |
| Frames that ALPN selects, served by the poller | No head-of-line blocking, but a third protocol, and `transport: http` would no longer be HTTP. Not built |
| Pipelining | Built. A proxy or a node of the first release answers such requests one after another, which still saves the round trips |

Reads complete in the order of their ticks, so answering in order delays none behind another. A read can wait behind a relayed attestation or boundary query, which are batched for up to 60 and 100 ms.
By those intervals that concerns 0.4% of the reads, and it matches each second's slowest read of about 100 ms. Long polls and large requests are never pipelined, so a publisher has a second connection.

## Measurements

A devnet with one edge on a busy 32-core VM; 900 independent readers online, 500 reads a second for 40 s, and an emulated round trip. One run each.

| Round trip | Connections per session, before; after | Read p99, ms, before; after | Reads served per read offered, after |
| --- | --- | --- | --- |
| 1 ms | not run; 1.002 | not run; 80 | 0.997 |
| 150 ms | 1.012; 1.002 | 496; 501 | 0.997 |
| 600 ms | 1.266; 1.000 | 2,332; 1,829 | 0.984 |

The last column is from the nodes' counters. It is below 1 by the reads in flight at the end, so no repeated request shows. The p99 is now a session's first read, of three round trips.
On separate machines, overlapping reads took 31 ms at the median and 43 ms at p90, against 30 and 39 ms for the others.

## Mistake

The first version ignored the error of a pipelined write, expecting the reader to see a broken connection. But canceling the call ahead sets a deadline on the socket, which fails one write and not the next.
Without TLS the responses then shifted by one, and the SDK rejected them. The independent check found it. A failed write now closes the connection.
