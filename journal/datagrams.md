# Every client at the aggregators

**Decision.** The Go SDK reaches aggregators and validators by [sealed UDP datagrams](../docs/protocol.md#datagrams), with HTTPS as the hedge. It needs one aggregator, which answers for its peers, and usually no validator.
A provider that withholds every confirmation from 108,000 independent clients then costs them about 50 ms a call and no throughput. Over HTTPS alone, nine tenths of the throughput is lost.
Two cases still collapse: a population without datagrams, and two aggregators down while the validators have half a core each.

## Why

An aggregator completes about 5,000 TLS handshakes a second and holds 16,384 connections. The provider decides when 108,000 clients arrive, and can do so just before it cheats. One conviction took 51 s.

A client derives one key per node by HPKE export and keeps it. A first call costs both sides 370 to 440 µs together, and a later one about 70 µs. Another X25519 library gave no gain (46 against 50 µs).
The price is forward secrecy, and an amplification of up to three: a view answer with a quorum of cosignatures is larger than its query.

View queries for one view share a queue entry, so a victim's view does not wait behind those of the real log. Datagrams leave the handshake capacity to the clients that need it.

## Both designs on the same traffic

The machines and traffic are those of [online-victims.md](online-victims.md). Latencies are means of the 36 load processes' own percentiles in 5 s intervals, before any cheat.

| Clients | Operations/s of 64,000 | Read p50, ms | Read p99, ms |
| --- | --- | --- | --- |
| Before the withholding, 5 runs | All | 40 to 57 | 81 to 295 |
| With datagrams, first 10 s, 4 runs | All | 91 to 116 | 161 to 403 |
| `https_only_fraction: 1`, 40 s, 1 run at `d40733f` | 4,000 to 9,000 | Over 1,000 | Over 1,000 |

With datagrams an aggregator answers 20,000 calls a second, with 1,300 to 1,700 key exchanges, on 1.7 cores. A validator gets about one datagram a second.
At 3/16 of the load, aggregators of two cores served 38 s of withholding with every operation completed.
Over HTTPS an aggregator completed 2,600 handshakes a second. The clients then overloaded the validators, and the ledger stopped after 30 s. The load processes ran out of CPU and file descriptors,
so that throughput is a lower bound, and no cheat could be served.

## Datagrams alone collapsed too

The first runs at full load failed, because each timeout made a client do more work.

| Cause | Change |
| --- | --- |
| HTTPS hedges to a slow node took 36% of its CPU | A probe tells a slow node from a blocked path, and a slow one is hedged only after 3 s |
| Aggregators noticed a stopped stream after 550 ms, so views were `unknown` and every client sent receipts | A waiting query makes the aggregator fetch at once |
| Each view query and attestation went to every member | One member collects its peers' cosignatures and relays attestations; a late query goes to f + 1 first |
| Each unconfirmed view asked 11 of 31 validators, and each poll asked 11 or all | One random validator where that is safe |

One validator is safe for step 3 when f + 1 members set `is_status_normal`: one is honest and follows the same ledger. If it lags and the sampled validator is faulty, a first call under `wait` returns
unconfirmed where it would have failed. Nothing is confirmed, which is what [G9](../docs/guarantees.md#g9-a-convicted-or-retired-log-confirms-nothing) promises.

Two further savings were withdrawn in review, because a provider can cause the overload itself: skipping the direct attestation when reachable aggregators time out, and sampling one validator for a session's first call after a timeout.

## Outages of 90 s

One run each at `d40733f`, stopped 25 s after the outage without a drain.

| Outage | Result |
| --- | --- |
| All validators paused; full load, 200,000 keys | All 7,680,000 operations completed and were confirmed. Read p50 48 ms, p99 308 ms. The next verdict, `consistent`, came within 20 s of the end |
| Two of four aggregators killed; **a quarter** of the load | **Collapse.** Throughput held for 40 s, and then fell to 6,000 to 13,000 of 16,000 operations a second. The ledger stopped after 20 s. Neither had recovered 25 s after the restart |

In the second run the validators' machines, 14 cores for 31 validators, had no idle time from 18 s on, and about half of their busy time went to the virtual network. The load machines saturated just after them.
Without a quorum every session polls a validator for the status, posts its attestation and polls the final state. Which of these dominates was not measured, nor were validators on their own machines.
