# The Go SDK

**Decision.** One Go SDK serves commands, publishers and the simulator, and the clients of a process share what they learn from the ledger. This entry has the first release's choices and figures.

[client-session.md](client-session.md) has the later decisions on the session core, confirmation and the relay.

## Problem

One implementation has to serve a command that makes one operation and exits, a publisher at hundreds of writes a second, and a simulator with 300,000 clients in one process.
It must never give the application a value that no attestation will cover, and never lose a write.

## Decisions

The alternatives here were rejected by reasoning or arithmetic; none was built.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Failover | Hedge without canceling, by the rules in [client-routing.md](client-routing.md) | A timeout per attempt. Canceling an HTTP call closes its connection, so an overload would turn into TLS handshakes and repeated requests |
| Following `saved` | One long poll per process, then one range proof for up to 510 receipt sizes | A poll per client: 2,000 finality proofs per progress record in a simulation. The consequence is that a simulation with one `Network` understates the aggregators' polling load |
| `dropped` | Compare the receipt's head first; on a mismatch, compare the entry at its index | The head alone calls an entry dropped that both branches share. The entry alone needs two cuts per write instead of one per tick |
| The checkpoint of a rejected response | Attested once, named in no request | As an ordinary view, one padded checkpoint would make every later read fail |
| Proving a conflict | After a rejection the client discards its frontiers | A proof that omits the prefix merely fails to hash, which proves nothing |
| Concurrent `Put` of one key | Those that arrive during a request go together in the next, with consecutive versions | A lock per key allows one write per round trip, about 100 a second |
| `CompareAndSet` on a version not yet seen | Read first | A signed write whose version skips ahead stays valid, and the server could apply it later |
| A refusal of a write | Read the registration, then the key; the write fails only on that proof | A refusal is unsigned, so the server could still apply the write |
| State of someone else's write | `/v1/holder` returns the entry, proven under the saved commitment | A read appends a tick, so its checkpoint is always beyond the commitment and an old write would look `receipted` |
| Several commands on one state directory | They take turns on the file lock, and release it before waiting for `saved` or a verdict | A file per process would leave an abandoned file's views unattested |

`Options.DirectAttestation` exists as the baseline against aggregation. The ledger takes 200 writes a second, so 100,000 attestations would need at least 500 s. [woodvale-tuning.md](woodvale-tuning.md) has the comparison.

## Measurements

A default devnet (7 validators, 3 servers, 4 aggregators, TLS) on a 32-core VM shared with other jobs. Closed loop from one process with `GOMAXPROCS=4`, 2,000 keys with 256-byte values.
One run of 3 to 5 s each unless stated, so the CPU figures are rough. The rates are set by the worker count and a round trip of about 9 ms; they are not limits.

| Reads | Client CPU per read | Allocations | Rate |
| --- | --- | --- | --- |
| HTTP, no signature cache, 64 clients | 266 µs | 71, 13.1 KB | 7,158/s |
| HTTP, shared cache, 128 clients | 92 µs | 66, 12.4 KB | 15,792/s |
| The same without receipts | 92 µs | 64, 11.0 KB | 15,585/s |
| Stream, shared cache, 128 clients | 72 µs | 58, 11.1 KB | 15,933/s |

Over HTTP, the transport took 45% of the CPU, `VerifyRead` 27%, and the session (operation log and receipt) 9%. Allocation, spread over these, was 11%.
A response had 903 to 969 bytes besides its value, and an attestation 262 to 264 bytes. An idle client holds 904 bytes with a small log and without its key (`TestIdleClientIsSmall`).

| One publisher, 64 workers | Rate | Receipt p99 | Write to `saved`, p99 |
| --- | --- | --- | --- |
| No store | 5,369/s | 27 ms | 8.5 s |
| Directory store | 2,986/s | 46 ms | 8.5 s |

Under 128 readers, no read failed when a server was paused (two runs; slowest read 523 ms and 241 ms) or the leader was killed (503 ms).

Two changes to `protocol` were measured together, three alternating runs each: pooling `wire.Codec`, and hashing the first range in place in `PrefixHead`.
A stream read went from 58 allocations and 11.3 KB to 49 and 9.5 KB. Its CPU was 73, 76 and 65 µs before and 68, 68 and 65 µs after, which is within the noise.

## A wrong first schedule

The first schedule did not remember the boundary that it had attested for. In a load test with 100 ms blocks and two 6-block forks, the checker counted 128 cases of a session attesting twice in one epoch.
The likely cause is that a fork delays the boundary after its time was announced, so the next operation is scheduled for the same boundary. The schedule now skips that boundary unless it has moved by a third of an epoch.

## Open

- Most remaining allocations are in decoding and in building signed statements. A decoder that aliases the response would remove several.
- Before a log's first progress record, `GetProgress` waits 1 s for the aggregators before it asks the validators.
