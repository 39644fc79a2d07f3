# Where the time goes at Woodvale's full size

Measured on `00d058a6`, in three runs with different faults, once each. Each was `scenarios/woodvale-phones.yaml` with a new seed and skew: 108,000 independent clients, 64,000 operations a second and a million keys, under `require`.

| Role | Machines | Cores each |
| --- | --- | --- |
| Validators | 7 | 2 |
| Servers | 5 | 4 |
| Aggregators | 4 | 6 |
| Edges | 9 | 3 |
| Load, in 27 processes | 14 | 8 |

The machines were virtual and 2 ms apart, with tunnels that use their cores. A host withheld up to 47% of a machine's CPU time. Latencies come from histogram buckets that are 12% wide.

## Phases

"Half", "90%" and "last" are over the 27 load processes, except for convictions, where they are over the cheats.

| Phase | Typical; slowest 1% | Half | 90% | Last | Limit | How the limit is counted |
| --- | --- | --- | --- | --- | --- | --- |
| Read, as each process's p50 | 47 ms | 42 ms | 53 ms | 67 ms | 9 ms | Four round trips and two syncs |
| Read, as its p99 | 237 ms | 211 ms | 335 ms | 1,189 ms | 9 ms | |
| Write, p50 | 42 ms | 42 ms | 60 ms | 67 ms | 9 ms | The same |
| Write, p99 | 168 ms | 168 ms | 266 ms | 1,059 ms | 9 ms | |
| Receipt to `saved` | 8.4 s; 15 s | Equal on all | | | 6 s | Finality |
| Operation to verdict | 21 s; 39 s | | | | 14 s after the epoch | Its window, and finality |
| **Cheat to conviction,** 99 cheats in 8 s | The first 6.3 s, and 17 within 10 s | **30 s** | **37 s** | **42 s** | 6 s, or 9 s without the provider's relay | Finality, and 108,000 handshakes of 0.7 ms on 24 cores |

A process has recovered from a fault once, for 3 s, it completes 90% of its reads, under 1% fail, and their median is under 500 ms.

| Fault | Half recovered | 90% | Last | Limit |
| --- | --- | --- | --- | --- |
| Power loss of the leader, or of one aggregator | 0 s: no second had under 60,000 operations | 0 s | 0 s | 0 |
| Twice the reads for 15 s | 0 s, at 116,000 to 128,000 a second | 0 s | 0 s | 0 |
| Three times the reads for 15 s | 4 s; goodput fell from 140,000 to 109,000 | 19 s | Over 60 s | 0 |
| The aggregators pause for 4 s | 9 s | 25 s | Over 40 s | 4 s, to serve the delayed calls at twice the usual rate |
| Power loss of all servers, which served after 9 s | 14 of 27 had not after 46 s | | | 10 s, since older calls have expired |
| Power loss of all but the edges, which served after 19 s | 16 of 27 had not after 50 s; nothing was `saved` for 80 s | | | 10 s |
| Confirmations withheld for 15 s | 25 of 27 had not after 35 s; half of the load completed | | | 10 s |

The times that say "over" or "had not" end at the next fault or at the run's end.

## What the machines did

In percent of a machine's cores, over 45 s without a fault. The kernel's share is mostly sending, tunnels included.

| Role | Computing | Kernel | Disk wait | Withheld by the host | Idle | Program's cores in all | MB/s sent by each |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Edges | 17–27 | 32–45 | 0 | 5–27 | 15–39 | 6.7 | 19–21 |
| Servers | 9–14 | 15–21 | 1–3 | 1–23 | 41–72 | 3.2 | 12–27 |
| Aggregators | 6–7 | 6–7 | 2–3 | 1–6 | 76–84 | 2.3 | 0.7 |
| Validators | 2–5 | 5–9 | 0 | 0–18 | 69–92 | 0.6 | 0.4 |
| Load | 12–27 | 13–18 | 0 | 2–47 | 23–63 | | 2–3 |

The nodes spend 200 µs on an operation, against an estimated roofline of 52. Handshakes are 24% of an edge's profile.

Without a fault, a read mostly waits, and most of that at the edge: a batch takes 28 to 34 ms there, and the edge's threads queue for a core for 0.9 to 1.9 s in each second. A server adds 10 to 12 ms for the submission and 7 to 8 ms for the confirmation, of which an aggregator works for 2 to 3.

After the first cheat, and in each long fault, the machines are busy, and with connections. The clients go from 114,000 sockets to between 420,000 and 500,000. The aggregators are 80 to 90% busy at their limit of 16,384 connections, with 50 to 65% of their profile in handshakes. The validators and servers follow within 5 to 20 s, and 1,600 direct attestations fill the ledger's queue.

## Why the last were last

| Phase | Cause |
| --- | --- |
| Convictions | Waiting for others: a victim's dial competes with 108,000 that have nothing to report |
| Recovery | More work: a process that falls behind fires more timers and dials more. Several of the last had machines of average speed |
| Verdicts after the power loss | More work: two aggregators examined every value again, at the priority of the handshakes |
| Reads without a fault | Partly slower machines: a process's p99 correlates at 0.5 with the time that its host withheld |

So the first work is on how clients dial, and not on the steady state.

## Caveats

**The runs overstate the collapse by an unknown amount.** In the faults, the load machines were over 90% busy too, and their processes grew from 2 GB to a median of 13. The process that served the cheats also carried 4,000 sessions, and lacked descriptors for one cheat. The same loop shows on one machine with load generators that have spare cores.

| History | Checks | Unexplained at the time |
| --- | --- | --- |
| Cheats, 7.7 million operations | All pass but G4 | It expects a verdict for an epoch that began during the drain |
| Power loss, 12 million | No conviction or `unverified` epoch, and none of 1.2 million exported keys is behind a confirmed or `saved` version. G2 fails: a verdict took 130 s. One load process was killed at 16 GB, so G1, G5 and linearizability fail on its missing lines | Of 194 versions that were read without a recorded write, one is not of that process's keys |
| Crowds and withholding, 13.3 million | All pass but G5 | 21 confirmed writes are in no attestation |

## More data on one machine

An idle machine with 32 cores, shared connections, 5,000,000 keys and a publisher skew above 1.2. The load was 108,000 reads and 8,000 writes a second for 90 s, with a ledger outage of 50 s. The commits alternated.

| | `34a6334` | `00d058a6` |
| --- | --- | --- |
| Write p99, s | 55, 42, 56 | 3.3, 2.2, 14 |
| Read p50, s | 68, 14, 22 | 20, 18, 22 |
| Operations completed, % | 87, 95, 60 | 65, 78, 62 |

The load generator shed the rest, although under 24 cores were in use. That limit is not traced.
