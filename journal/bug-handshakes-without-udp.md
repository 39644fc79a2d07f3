# Handshakes of clients without UDP sustain an overload (open)

**Found by** the project's own [load runs](datagrams.md#both-designs-on-the-same-traffic), in which the ledger stopped, and a model-run repetition on one machine.

**Symptom.** While the provider withholds confirmations, clients open up to 3,500 connections a second instead of about 200. Calls fail, and blocks slow from 2 a second to as few as 1.2. The overload outlasted the fault by 5 to over 20 s. The ledger did not stop.

[Earlier repetitions](bug-aggregator-outage-load.md) had too few clients for the nodes' CPU. Here, busy loops shared the one core of 7 validators and 4 aggregators, which carried the load without the fault.
`tallyrod simulate` had 1,200 independent clients online under `wait`, sessions of 30 s, `https_only_fraction: 1`, 400 operations a second and `withhold_confirmations` for 30 s.

**Cause.** Every client needs a connection to an aggregator at once. A query that times out loses its connection 2 s later, and sends its client to the validators. A failed handshake is repeated within 1 s.
The Go SDK bounds the concurrent dials and a node its concurrent key exchanges, but the rate of dials follows the calls.

**Failed attempts.** Both changed only the Go SDK's dials to aggregators and validators. The rows are in the order of the runs, and no history was checked.

| Code | Busy loops | Load average | Failed of about 28,000 operations | Connections |
| --- | --- | --- | --- | --- |
| Unchanged | 8 | 262 | 1,949 | 116,000 |
| Backoff: one dial at a time, and 1 to 12 s after a failed handshake | 8 | 85 | 364 | 70,000 |
| All dials to a node are 2 s apart, doubling up to 16 s | 8 | 111 | 602 | 80,000 |
| Unchanged | 8 | 52 | 0 | 29,000 |
| Unchanged | 16 | 61 | 999 | 123,000 |
| Backoff | 16 | 61 | 26 | 57,000 |
| Unchanged | 16 | 65 | 1,492 | 120,000 |
| Backoff | 16 | 70 | 2,218 | 102,000 |

**Still open.** The backoff saved connections, but not reliably calls. Either change would also keep a victim without UDP from reporting within 1.5 s after one lost connection.
Not tried: a backoff for the validators alone, which got most of the connections in the one run that was sampled.

The [collapse of 1,008,000 clients](write-pipeline.md#independent-clients) without a fault cannot be repeated on one machine: its load processes alone used 281 cores.
They were nearly saturated and ran out of file descriptors, so that run does not show a cause in the product. The [connections after a stall](bug-connections-after-a-stall.md), which it resembles, are bounded now.

**Tests.** `TestUnansweredViewQueriesOpenFewConnections` is an expected failure in virtual time: 30 queries open 30 connections. It shows the cause, not the overload.
