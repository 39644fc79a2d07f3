# Relaying the status

## Problem

Each session asked a third of the validators for the log's status, which without UDP is three more TLS handshakes with 7 validators. A fit of load runs gave the validators 805 µs per session, over half of a session's cost on all nodes.
A silent provider also sent every client to the validators at once.

## Options

| Option | Result |
| --- | --- |
| The provider caches the validators' proof | It can show an old one forever. Kept only for a small change of the aggregators, which must work in an outage of the ledger |
| Cosignatures carry the status | Replaced aggregators would call themselves current |
| Validators sign the status with a time | Needs the phones' clocks |
| Each edge has its root of nonces signed | Edges have no registered key, so a validator cannot tell them from a flood, and its load grows with the edges |
| **An edge passes its root to a server, which asks the validators** | Chosen. The client sends the hash of its nonce, so a root is a valid request and the paths simply join |
| One batch in flight | Not built. By estimate, 3,600 sessions a second with nearby validators would get nearly one batch each. A batch every 10 ms bounds the cost and adds no round trip at a distance |

## What was wrong at first

**A nonce does not make a status fresh.** The first draft let a validator sign whatever status it had. But the relay chooses the signers, whereas a client used to draw them at random.
With f faulty validators and one that is cut off, a provider gets an old status signed for every nonce, and hides its conviction for as long as the partition lasts.
So a validator signs only while its final block is less than 2k slots and half an epoch old. The mutant `partitioned_validator_signs_its_status` removes that rule.
The price is that no status is relayed in a ledger outage of over 21 s, and clients then ask the validators as before. A validator cannot tell that outage from its own partition.

**An outage of the ledger would have moved to the aggregators.** A failed check is repeated every 3.75 s, and each would have dialed f + 1 aggregators, which are on the path of every read.
A relay therefore answers "no status" explicitly, and after such an answer from an aggregator the client skips them for an epoch. This came from reading the design, and was not measured under load.

**Hedging after 750 ms rebuilt the overload loop.** After a 4 s stall of all nodes at 2,000 operations a second, the validators took 500 to 1,000 handshakes a second at full CPU for 6 s.
Checks after a failed call had gone from silent source to silent source. Now only a response that waits hedges that early, and other checks give the provider 3 s.

**The check stayed on a paused edge** after the read had failed over, so first reads took 1.75 to 2.07 s. It now follows the read.

Samples of one validator are gone. They existed to protect the validators in an outage of the aggregators, and a relayed check costs less than a sample did.

## Measurements

`tallyrod simulate` with everything on 8 shared cores of an AMD EPYC: 7 validators, one edge, 1,500 independent readers online without UDP, `require`, 900 reads and 20 writes a second for 15 s.
Sessions last 5 s or 1.5 s, which gives 300 or 800 a second. The builds before and after the Go SDK's change ran alternately, three times each. Other work used the machine, so latencies are only indicative.

| Sessions/s | Build | Connections per session | CPU seconds: validators | Aggregators | Servers | Edge | Clients | Read p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | Before | 4.03; 4.06; 7.76 | 12.2; 12.0; 14.2 | 7.4; 6.3; 5.7 | 9.2; 7.7; 8.2 | 3.8; 3.3; 2.7 | 23.4; 23.1; 27.5 | 91; 1,044; 7,130 |
| 300 | After | 1.02; 1.02; 1.02 | 2.1; 2.2; 2.3 | 7.5; 8.9; 8.6 | 10.3; 11.7; 11.3 | 4.3; 4.8; 4.8 | 12.7; 13.3; 13.6 | 25; 30; 32 |
| 800 | Before | 4.01; 15.1; 23.4 | 22.7; 19.9; 18.3 | 7.1; 7.0; 6.0 | 7.8; 10.1; 7.7 | 5.4; 3.2; 3.2 | 43.6; 82.8; 34.5 | 137; 26,508; 24,763 |
| 800 | After | 1.01; 1.01; 1.01 | 2.0; 1.9; 2.2 | 7.4; 7.7; 9.0 | 8.9; 9.3; 11.2 | 6.4; 6.5; 7.6 | 20.2; 19.8; 22.6 | 501; 70; 38 |

The last two runs before the change collapsed at 800 sessions a second, and failed. The CPU of one more session is the difference between the two rates, divided by 7,500 sessions:

| µs per session | Validators | Aggregators | Servers | Edge | Clients |
| --- | --- | --- | --- | --- | --- |
| Before, from the only pair without a collapse | 1,410 | -40 | -180 | 220 | 2,700 |
| After | 0; -40; 0 | -10; -150; 40 | -180; -320; -20 | 280; 230; 380 | 1,000; 870; 1,200 |

The negative values show the noise. The relay has a fixed cost for its 100 batches a second: in the first pairs the servers used 1.1 s more, or 0.07 cores, and the edge 0.5 to 1.0 s more.
