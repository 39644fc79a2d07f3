# Every client at the aggregators

**Reversed:** the transport is [deleted](retry-budget.md#datagrams). What follows describes the third release.

**Decision.** The Go SDK reaches aggregators and validators by sealed UDP datagrams, with HTTPS as the hedge. It needs one aggregator, which answers for its peers, and usually no validator.
A provider that withholds every confirmation from 108,000 independent clients then costs them about 50 ms a call and no throughput. Over HTTPS alone, nine tenths of the throughput is lost.
A population without datagrams still collapses. While two aggregators are down, a client keeps one validator for an epoch, and its schedule posts no attestation that f + 1 members have matched.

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
That run was not repeated after the changes below.

## The validators' load without a quorum

`tallyrod simulate` reproduces the collapse on one busy machine: 3,000 online independent readers, 1,810 operations a second, an edge, 31 validators pinned to 2 cores, and two aggregators killed for 45 s.
Temporary counters gave these sums over all validators, in 5 s intervals, from one run each. Idle, they use 0.6 cores.

| Per second | Before, about 5 to 25 s into the outage | Before, at about 35 s | After, from 5 s on |
| --- | --- | --- | --- |
| Status queries | 830 to 1,090 | 1,490 | 720 to 890 |
| Submissions | 300 to 720 | 3,060 | 100 to 220 |
| Final states; nodes request 14 | 14 to 55 | 480 | 14 |
| Key exchanges | 1,070 to 1,520 | 1,640 | 190 to 370 |
| TLS handshakes | 0 to 39 | 250 | 0 |
| Cores | 1.3 to 1.8 | 2.0 | 1.1 to 1.6 |
| Blocks, of 2 | 2 | 1.2, then 0.2 | 2 |

Before, throughput fell to under 100 operations a second, and the simulator had no file descriptor left to restart the aggregators.
After, all 117,650 operations completed, with a read p99 of 69 ms, and every check passed.

I expected the status queries to dominate, but 760 a second, each with a key exchange, added only 0.2 cores. Submissions dominate: each goes to three validators, which verify and forward it, and each retry of a growing outbox repeats that.

| Change | Effect; all were measured together |
| --- | --- |
| If f + 1 members match every view, scheduled deliveries neither post nor poll, and `Attest` and `Close` post to one validator | The rows for submissions, final states and handshakes |
| One order of the validators for an epoch | Key exchanges for status queries fall from nearly one each to about one per session |

A view that no honest member has in its log cannot get f + 1 matches, so that victim posts as before. A client that looks for a new configuration or a successor still draws a new validator each time.
Closing sessions still fill the mempool's direct lane, and the validators stayed at 1.4 cores while it was full. Clients still retry the dead aggregators, and cost 2.2 ms per operation.
