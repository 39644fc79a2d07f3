# Pipelined writes

**Decision.** A write behind a running one stays *queued*, and is sent with a second, *chained* signature. The store records only the range of versions that such signatures had.

## Problem

A signature of entry format 1 names no predecessor, so a second write in flight would apply after whichever write takes the version of the first. One key took 6 writes a second at a round trip of 150 ms.

## Options

The difficulty is a predecessor that stops: it is canceled, too large, or refused for lack of space. Nothing need ever take its version, so a deletion that is bound to it would wait without end.

| Option | Result |
| --- | --- |
| The successors keep their signatures until that version has a holder, as [planned](outbox-core.md) | Blocks the deletion |
| Withdraw the successors too, or never chain a deletion | Loses a revocation, or costs one round trip for each deletion of a busy key |
| The chained signature replaces the stored one, and a *bypass* with the stopped write's version is sent beside it | Built. 91 of 4,000 model seeds failed, 6 of them on write order. Every rule had to ask which of the two signatures it meant, and the core compared record hashes to find the ancestors |
| The queued signature stays the write, and the chained one is an early copy | Kept. 5 of the first 8,000 seeds failed, none on write order |

A chained signature applies only if the client's earlier writes hold every version between the write's known version and its own. So any two signatures of a write exclude each other, however often it moves or is chained again, and the core never compares a hash.
The first pending write is always sent with its plain signature, so moving down, retries, refusals and rebinding keep their rules. One rule is new: `ChainedVersions` is decided from its lowest version upwards, because another holder of a higher version excludes nothing below it.

| Rule | Reason |
| --- | --- |
| A new write is not sent while any request of its chain has failed | Behind a request that will be refused it would be refused too, one round trip later, and so would every write after it. The key would stay at two round trips |
| A key has up to 6 requests, and the server restores their order | See below. The call with the first write sends the request. It takes only writes with its confirmation policy, and if it ends early the other calls send theirs again |
| A refused chained signature is neither counted nor inspected | The cause may be its predecessor. It is sent once for each send of that one |
| No chain starts behind a write whose call has failed | At first it did. A program that writes in sequence during an outage could then no longer cancel its second write at once, which two TypeScript tests showed |
| A conditional write is not chained | It could not move down. It can be a predecessor |
| Neither is a value above 32 KiB | A server stages it only once the version before it is taken |

It costs a second signature for each chained write.

## One request for each write

That was the first design, because a shared request has one caller's deadline. It passed every test of the core, and failed against a cluster:

| One key, under `require` | One request for each write | Up to 6 requests |
| --- | --- | --- |
| 200 writes a second at 150 ms: median of the first 2 s, and 8 s later | 6,700 ms, 970 ms | 360 ms, 220 ms |
| 2,000 a second on loopback: median | 42 to 46 ms | 20 to 34 ms |

Each is one run on 8 cores of a busy machine. An HTTP/1.1 call takes a connection, and the pool opens four at a time, so the key got about 100 writes a second at first. The backlog was then spread over the replicas and hedged.
Writes that a server held for their predecessors kept the connections for which those predecessors waited, until the hold expired after 1 s.
That can still happen once at the start of a burst. The goroutines of a chain reach the pool in any order, and it opens no further connection while two are silent. At 150 ms the p99 of the first 2 s was 1.0 s. Sending in order would need a signal from the transport that a request is written.

## TypeScript

It kept one request for each write, on the guess that HTTP/2 makes requests cheap. But a request links at most 16 views, so a client has 16 in flight, or under 107 a second at 150 ms. A busy key also took all of them from the other keys.
One Node.js client with a `MemoryStore` wrote one key for 8 s under `require`, with 150 ms added to each request. It shared 4 cores with its devnet and other tests, at a load average of up to 107.

| Change | 200 writes a second offered |
| --- | --- |
| Before | 1,377 of 1,600 calls failed |
| Up to 6 requests of up to 64 writes | 648 failed. Each transaction copied every waiting call for its undo, which took 8 of 24 s of the main thread |
| A call or task is copied only when it changes | None failed in two runs, with medians of 389 and 333 ms, and about 5 ms of CPU for each write |

A call with its own `signal` has no known deadline, so the outbox could not shed a backlog of writes that are not chained. Each call then reached the head of its queue with no time left. The driver now takes the longest of the key's last three calls that timed out as the timeout, until the backlog ends.
A call with a longer timeout can be shed by that estimate. Its error then says that it was not written. No rule avoids that: until its signal aborts, such a call looks like one with the short timeout, and admitting those is what stops the key. The call cannot wait beside the queue either, because the writes of a key keep their order.
Only calls that time out with a write count. One that ends unsigned leaves nothing for its successor to send, so three calls with short timeouts behind a slow write no longer shed the later ones.

| Write, mean gap between calls and timeout, for 40 s in the model | Calls that succeed, with every timeout counted | With only those of signed calls (chosen) | Without an estimate |
| --- | --- | --- | --- |
| 200 ms, 100 ms, 3 s | 138 of 382 | 138 of 382 | 17 of 378 |
| 500 ms, 100 ms, 5 s | 50 of 386 | 50 of 386 | 10 of 383 |
| 1 s, 200 ms, 10 s | 29 of 195 | 29 of 195 | 11 of 197 |

## What the model found

| Failure | Cause |
| --- | --- |
| A write was signed with a version that the client's own write had | Receipts now arrive out of order. After a restart, the receipt of the older write passed for the current version |
| A call never ended | A successor log made its write pending in a new queue; or another response resolved its write, and then its own request failed |
| A write failed because of the client's own predecessor | That had left the outbox before the write was signed for the successor log |
| A backup reported an applied write as failed | Its search omitted the move of the writes before it. This one needs no chain |

## Wrong assumptions

A conflict's response proved the holder of the submitted version, not the current record. It now has the key's latest entry too.

A write signs its version, so the first write of a key whose version the client does not know still takes two round trips. A guess is not safe: a higher one lets a server keep the write, and a lower one has an unknown outcome if its holder is pruned.

## Measurement

`tallyrod load` ran on 3 cores against 7 validators, 3 servers and 4 aggregators on 5, with Woodvale's mix of values. The runs at 150 ms with one key had 2 cores each. Figures are the range over intervals of 2 s.
The machine's load average was 50 to 100 on 32 cores, and other jobs ran on the same cores, so the tails say little.

| Scenario | Writes | Reads |
| --- | --- | --- |
| 400 writes a second of 2,000 keys, on loopback: median | 8.4 to 12.7 ms | 8.2 to 12.2 ms |
| The same at 150 ms | 158 to 159 ms | 158 to 159 ms |
| Skews of 1.3 and 12 s of deletions at three times the write rate, 3,000 operations a second: p99 | 20 to 164 ms | 15 to 164 ms |
| The same at 8,000, best of three runs | 16 to 377 ms | 15 to 181 ms |
| Second run | 41 ms to 3.5 s | 31 ms to 3.4 s |
| Third run, in which 1,447 writes failed or ended unknown | Up to 13 s | Up to 10 s |

Reads slowed down together with the writes in every run, which suggests a lack of CPU. That is not verified, and Woodvale's full load is not measured.
