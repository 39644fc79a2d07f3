# Confirmation, tabs and connections in the TypeScript SDK

**Decision.** The TypeScript SDK follows the Go SDK's rules for confirmation, the relay, write order and routing. Its IndexedDB updates are optimistic, every change of a write starts from the stored entry,
Node.js uses HTTP/2, and the first release's stored layouts are unchanged. The bundle grew from about 33 to 44.9 KB gzipped, so its test's limit went from 40 to 45 KB, until [typescript-bundle.md](typescript-bundle.md) lowered it to 43.

All figures are from one 32-core machine that other work shared.

## A tab with a dialog

An update was one transaction that read the state, waited for the tab's event loop, and wrote. A dialog in between held the lock for all tabs.

| Option | Judgment |
| --- | --- |
| Only apply the timeout to the store | Built too. Alone, it leaves the other tabs without reads |
| IndexedDB in a worker | Not built: it needs support from bundlers and a Content-Security-Policy |
| Read in one transaction; write in another that claims the next revision with `add` and commits at once | Chosen |

Old claims can be deleted only if no tab is between its read and its write, which a shared Web Lock shows. A tab of the first release makes no claim, so an update of it between those two steps is overwritten.
With the old store, the dialog test times out after 10 s, and the eviction test fails with "The database connection is closing". The test of 150 concurrent increments passes in Chromium and Firefox. Safari was not run.
With the keepalive requests removed, the Firefox test of a closing tab gets no conviction.

## Writes of several tabs

A tab took a missing value for `superseded`, and stored that. A missing entry does not prove `saved` either, because failed writes are removed too. So the store keeps the last state of the latest 1,024 removed writes.
`Store.update` reads one key, and a transaction for each entry would have ended batching, so a batch checks one revision key instead. A put now takes three commits instead of two.

A write behind a pending one stores its predecessor's operation ID. Its version is decided when it reaches the head of the queue, so no two entries must change together.
A conditional write is not queued: it first sends the earlier writes, and fails with nothing stored if it cannot.

## Connections

Sessions of 10 reads in Node.js through a TCP proxy that adds the round trip, one run each:

| Client | Round trip | Connections | First value | `close` |
| --- | --- | --- | --- | --- |
| first release | 400 ms | 10 | 1,225 ms | 420 ms |
| relay, HTTP/1.1 | 400 ms; 600 ms | 2; 3 | 1,222; 1,836 ms | 420; 630 ms |
| relay, HTTP/2 | 2 ms; 400 ms; 600 ms | 1; 1; 1, each resumed | 27; 1,223; 1,824 ms | 19; 419; 617 ms |
| the same, with a stored round trip of 2 ms; 400 ms | 400 ms; 600 ms | 3; 2 | 1,227; 1,829 ms | 420; 618 ms |

**A wrong guess:** the relay alone would give one connection. Over HTTP/1.1, each query beside a read opens another.
The first session on a slower network hedges its first read. Ignoring the stored round trip would prevent that, but a paused replica would then cost each new session 2 s, so it stays.

## Cost

Three alternating runs of `npm run benchmark` against the same nodes, at a load average of 16 to 50. Medians in ms, in run order.

| SDK | Node get 64 B | Node put 64 B | Chromium get 64 B | Chromium put 64 B |
| --- | --- | --- | --- | --- |
| first release | 14.9, 15.0, 15.2 | 15.2, 15.1, 16.3 | 15.6, 20.5, 18.3 | 18.8, 20.7, 26.0 |
| confirmed | 51.0, 50.2, 51.6 | 52.5, 53.3, 54.1 | 52.1, 53.2, 51.7 | 54.4, 54.0, 61.2 |

Nearly all of that was the nodes' time on a plaintext devnet, which the benchmark uses: the request alone took 45.6 ms there, 12.7 ms with TLS, and 11 ms without a confirmation on either.

## The first release

Its 29 tests against a devnet, in Node.js and Chromium, passed twice on the new nodes. It also left a LevelDB store with three writes and an attestation beside a released devnet. After the upgrade of both,
the new SDK delivered the attestation, applied the deletion, and reported the put that had the same version as `failed`.

## Review of the full-outbox test's earlier change

Commit 2d0afff made the test's transport repeat the first final state that it had fetched. The reviewer, a model, did not write it.

**The test stayed as strict.** Its counts, timeouts and assertions did not change, and the repeated state only keeps the outbox full, which is the test's premise. The real state is served again for the recovery.

**It did not remove the dependence on timing.** The first fetch follows a failed delivery and a post, more than 5 s after the first read, when a consistent epoch of 4.6 s may already cover that read.
With the new SDK the test failed because the outbox was not full. It now fetches the state before the first read.

That test also showed a defect: every retry started another delivery of each attestation that was still being delivered, which starved the event loop. A retry now skips those.
