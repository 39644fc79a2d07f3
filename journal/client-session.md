# The client session: core, confirmation and relay

**Decision.** `internal/client/session` is a pure core that holds views, confirmation, the log's status, the schedule and the outbox of attestations. Package `client` performs its requests, with one timer
per client and no goroutine while idle. Signatures and proofs are checked on the request objects (`Call`, `ViewQuery`, `Delivery`), outside the client's lock.

## Problem

The first release had these rules in timer callbacks and goroutines, so no seed could replay them. Three were wrong. `Close` took a mempool's acceptance for success. A new session learned of a
conviction or a retirement in the background, after it had returned values. An unsigned flag decided whether a victim offered its receipts.

## Rules that differ from the design

These come from reasoning about a provider that acts with f aggregators. The first four have a test in the core.

| Design | Built | Counterexample |
| --- | --- | --- |
| Verified evidence ends the query to the aggregators | Only with f+1 answers | The first aggregator is faulty, shows the evidence to the client alone, and tells nobody of the view |
| Any call that ends without an error establishes a session | For reads, only a valid read does | A write response has no nonce. A convicted provider answers a resent write with an old checkpoint and its old confirmation, and the next `background` read returns at once |
| 2f+1 answers end the query | It waits 250 ms more if the others could complete a confirmation | One faulty `unknown` and two cosignatures would fail `require` although three honest members cosign |
| Receipts are kept until the view is confirmed | Each is kept until it has been offered, and then the latest 64 are | Without a bound, a provider that withholds confirmations fills the memory. With the earlier ring of 64, a fast reader lost the stale receipt before any offer |
| A retirement fails the call | The call first waits up to 10 s for the successor | An honest key rotation would fail every call for as long as finality takes |

## Mistakes

- A read was first logged as an operation only when it returned, so that a failed read left no operation. A scenario with distant clients then reported attestations without an operation.
  An attestation that is signed during the wait has the view, and the operation needs a second one. Reads are now logged when the response arrives.
- A client without state checked the status in parallel, but kept the confirmation that it had verified under the genesis file's aggregators, which the check exists to replace.
  This was noticed by reading the code for the TypeScript port. Results that arrive before the first status are now deferred.
- A client that continued after a conviction asked the provider and all four aggregators for every read. At 64,000 operations a second the load fell to about 30,000 from the conviction on.
  It now asks one aggregator, and the clients of a process share the query for one checkpoint.

## Connections per session

`tallyrod simulate --block-interval 250ms` with 900 independent readers, 20 sessions and 170 reads a second for 40 s. One run each, on a 32-core VM with a load average of 30 to 100.
Reads arrive independently of each other, so they overlap, and HTTP/1.1 opened a connection for each overlap.

| Round trip | Relay alone | Overlapping calls take turns | Relay timeout with three round trips |
| --- | --- | --- | --- |
| 0 | 1.30 | 1.01 | |
| 0, `background` | 1.63 | 1.01 | |
| 20 to 300 ms | 2.08 | 1.25 | |
| 20 to 300 ms, `stream` | 1.04 | | |
| 600 ms | | 1.83 | 1.31 |

Taking turns adds no wait for one overlapping call: the pool already gave it the first connection that became free, and a call ends sooner than a handshake. A count of the extra connections showed two more causes.
At 20 to 300 ms, most went to a second server early in a session; the generator gives each reader another reader's stored round-trip estimate. At 600 ms, most went to nodes other than
servers later in a session, because a relayed call that had waited for its turn timed out.

[Pipelining](pipelining.md) has since replaced taking turns.

## Opening a session

`BenchmarkOpenReturningSession`, 31 validators: 1,130 µs with `NewNetwork` (one run), of which 62% validated the genesis file again. With `NewIsolatedNetwork`, and without validating
the stored copy of the genesis configuration, it took 127, 80 and 60 µs.

## Chained relayed configurations

A review found that the overlap of a relayed configuration was checked against the latest known one, even if that was relayed too. With the history abcd, abce, aceg, two old proofs led a client from
abcd to aceg, where one faulty member and two retired ones form a quorum. The client now stores that it has relayed members, and accepts no further ones until the validators have answered.
Every second replacement of a member therefore sends the clients to the validators once.
