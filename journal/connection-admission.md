# Admission of connections, and proxies

**Decision.** One controller in `internal/transport` admits handshakes, connections, calls and bytes for every role. Key exchanges run on half the cores, newest first and in turn by source
address. A full port evicts its least recently active connection. Registered nodes prove their key with a client certificate and have a reserve.
A stream whose call was refused takes turns with the others, and a relay admits only what the aggregators answer in time.

## Problem

Independent clients each bring a handshake and a connection. On ec8cefd, twice the handshake capacity took goodput to 0: every accepted connection got a goroutine, all shared the cores, and each
finished after its client's timeout. Idle connections filled `max_connections` and excluded the aggregators.

## Options

| Question | Chosen | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| When does a handshake hold a slot? | From the parsed ClientHello to the next I/O | From accept to Finished: a silent or distant client would hold it for a round trip or for 20 s |
| Queue order | Newest first within a source | Arrival order with a timeout keeps goodput, but every client then waits for the whole timeout |
| Eviction | Least recently active of a sample of 32 | An exact list needs a shared lock on every call |
| How is a node recognized? | A client certificate, requested only if ALPN offers `tallyrod-node` | Requesting one from everybody makes browsers show a dialog. Source addresses fail behind NAT |
| Certificates of proxies | The pinned key, or else a public authority's certificate for the URL's host | A per-client option: the default would still fail |

## Real proxies

nginx 1.22, HAProxy 2.6 and Caddy 2.6 each terminated TLS in front of all 11 nodes of a devnet. A 5 MB `put --wait saved` and its `get` passed through all three at once.
`verdicts` failed behind nginx (400) and Caddy (502): the operator commands used the stream upgrade, which neither forwards by default. They now use plain HTTP requests.
With the settings in docs/deployment.md the upgrade passes too. The nodes of that devnet reached each other directly.

## Overload of a devnet

Eleven nodes pinned to 2 cores of a shared 32-core machine, 200 ms blocks, generators on 4 other cores. Each figure is one run of about 30 s or less, with the load average in parentheses.
Other work took a varying part of those cores, so capacity varied twofold between runs.

| Case | ec8cefd | Now |
| --- | --- | --- |
| 9,600 ClientHellos a second to 4 aggregators for 12 s, then 600 | Goodput fell from 2,981/s to 0, and had not recovered 9 s later (280-450) | 6,300 to 7,100/s (470-550); 8,300 to 9,000/s (215-285); recovered within 3 s in the second run, in 3 to 6 s in the first |
| 16,400 idle connections on each server, then all aggregators restart | No read succeeded; an epoch was `unverified` (55-71) | 573 of 573 reads, p99 27 ms; all `consistent` (39-53) |
| 150 downloads of 16 MiB at 1 MB/s, beside batched writes | 128 of 256 writes failed; an epoch was `unverified` (158-215) | 2,560 of 2,560 writes; all `consistent` (152-204). Reads had a p99 of 542 ms (ec8cefd: 361) |
| One download at 600 kB/s | Cut off (213) | Complete after 28 s (178-213) |
| 75,000 reads of 16 keys a second on 300 connections for 6 s, about 6 times the capacity | Mean 7,600/s, 64% of that at 27,000/s (87-109) | Mean 12,000/s, 97% (96-107) |
| 165,000 attestations a second for 4 s, about 3 times the capacity | 43,000 to 67,000/s, against 44,000 at 50,000/s (88-96) | 47,000 to 62,000/s, against 44,000 (107-110) |

No slot was lost during the read floods. In the other cases the slot exceeded the height by 1 or 2 at the end, as it does right after a start. No verdict of the present version was later than in the run with one download, give or take 3 blocks.

**Recovery.** In the last two rows it took about 4 s and 6 to 7 s on both versions, but the generator was itself seconds behind and sent its backlog afterwards.
With a generator that skips late requests, latency was normal within 4 s, the resolution being 2 s (load 166-191). That one reached over 3 times the capacity in reads, but only 1.5 times in attestations.

Two queues were bounded in items and not in time:

- The kernel's accept queue held 4,036 of 4,096 connections, in arrival order and in front of the handshake queue. At load 500, an answered ClientHello had waited for 3 to 4 s.
  A connection that has waited for 1 s in a long accept queue is now closed unread. The only later run (load 95-101) had a p50 of 1.0 to 1.1 s, as did one before it at load 215-285, so the gain is not shown.
- An aggregator's 49,152 attestations were 3.6 s of work here, and view queries waited among them. An attestation now expires after 2 s, which gave a p99 of 2.3 s, and queries go first.
  The queries' latency under a flood was not measured.

## Three times the capacity, with a separate probe

The flooded node has one core of an 8-core virtual machine, or two for handshakes, and the generator four. It sends encoded requests on 300 streams, or a ClientHello or a datagram with a new key for each, and skips what is late.
The peak is the best of a closed loop and of 1 and 1.25 times its rate. Three times the peak then lasts 9 s. Another process sends a request every 20 ms, and recovery ends with its last one that fails or takes over 250 ms.
This generator sends far more than the earlier one, and showed collapses that it had hidden. Each cell is one run.

| Flood | Goodput before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| Reads of one key at a server | 23% | Profile: 74% of the CPU in the streams' readers and writers, which answered each refusal by itself, and 11% in proofs. The replica then shed all requests as slow | Buffered calls are refused undecoded, the stream waits for a turn, and connections share 4,096 keys per core | 101%, with all three servers flooded |
| The same at an edge | 22% | | The same | 86% |
| Relayed attestations | 81%, and 0% after the change above | 16,384 pending attestations outlasted the relay's 900 ms, so the aggregators worked for batches that had expired | The relay's limit falls with each batch over 300 ms, and an aggregator drops a relayed attestation after 600 ms | 115% |
| Handshakes, on one core | 82% and 84%; recovery 3.2 and 4.1 s | On one core the queue never forms, so connections waited in the kernel, oldest first | Every handshake yields once | **21%**: each refusal parsed the ClientHello and sent an alert. Dropped |
| | | | The slot is taken before the parsing, every eighth waiter yields, and 32 connections per slot may wait for the scheduler | 36%; recovery 1.7 s |

A refused connection still costs 70 to 80 µs, mostly in `accept` and `close`, against 370 µs for a key exchange. On two or more cores the half without key exchanges pays for that.
Dropping SYNs with a socket filter would be cheaper, but their retransmissions outlast the flood by seconds. Closing the listener at intervals would also refuse the registered nodes. Neither was built.

Two changes followed. Turns by address gave a registered node no better chance than each phone, so an address from which one has connected goes first. A connection that would wait for over half a second is closed unread.
One core then kept 51% of its handshakes. That is less than before, and is the price of the shorter recovery.

Three floods each at 2efc89a, with the peak as the best of three rates. The host is shared: the peak of one case varied up to twofold, which explains the figures far above 100%.

| Flood | Goodput, % of the peak | Longest recovery, s |
| --- | --- | --- |
| Reads of one key, servers | 86, 79, 86 | 0 |
| Reads of 16 keys, servers | 85, 71, 68 | 0 |
| Reads, edge | 193, 90, 78 | 0 |
| Attestations, aggregator | 111, 100, 116 | 1.5 |
| Relayed attestations, server; edge | 106, 89, 90; 99, 96, 90 | 0.2 |
| Datagrams, aggregator; validator | 130, 83, 100; 85, 87, 178 | 0.2 |
| Handshakes, server; edge | 89, 62, 90; 91, 61, 101 | 1.0 |
| Handshakes, aggregator; validator | 98, 66, 79; 77, 93, 110 | 1.1 |

No slot was lost, and no verdict was more than one block later than usual.
A profile of the first row showed 16% of the CPU in growing response buffers, because a full tick exceeded the size that their pool keeps. With a larger limit it is 5%.

The earlier cases were repeated three times at 2efc89a, with the nodes on 4 cores. No slot was lost, and the epoch's verdict was `consistent` and on time.

| Case | Result |
| --- | --- |
| 16,400 idle connections on each server, then all aggregators restart | A new client's reads all succeed, with a p99 of 8, 12 and 8 ms. A write is saved |
| 150 clients download 16 MiB at 1 MB/s; some get 429 and retry | The others' read p99 is 25, 30 and 11 ms. No write fails |
| One download at 4 Mbit/s | Complete after 34 s |

## The fault controller needs its stream

Plain HTTP for operator commands also moved the devnet's fault controller off its stream, so a 1 s ledger flood began with 32 TLS handshakes. In one run of `go test ./...` on 2 contended cores
the flood delivered only 57 writes, and `TestLedgerAndNetworkFaults` failed. The controller uses a stream again. The validators' time share for anonymous submissions is a second suspect, not excluded.
