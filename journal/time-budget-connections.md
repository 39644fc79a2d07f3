# Where the time goes with 108,000 phones, after the connection fixes

**The questions,** which one machine cannot answer because the clients alone need over 100 cores in a fault:

1. Which of the SDK's paths dial which role after a pause, an outage and a withholding, when the load generator is not the limit?
2. Does each change of the handshake queue, the reports and the failover shorten convictions and recovery at Woodvale's size, and are the answers right?
3. Once 108,000 clients pass with faults, what is the first limit at 252,000?

**The answer in short.** Plain cheats, and most pauses and outages, no longer start the connection loop. A withholding still does, unless the aggregators complete about 16,000 handshakes a second or hold every session. Below that, victims now fare worse than before. [time-budget.md](time-budget.md) has the runs before these changes.

## Method

The traffic is `scenarios/woodvale-phones.yaml` with new seeds, a publisher skew of 1.1 and `fails_closed`: 108,000 independent clients, 64,000 operations a second and a million keys, under `require`.
It ran on 7 validators with 2 cores, 5 servers with 4, 4 aggregators with 6, 9 edges with 3, and 40 load processes on 20 machines with 8. The nodes were unchanged builds with default settings. The load's build had counters of calls and dials, and a larger heap.

- The machines were virtual and 2 ms apart, joined by tunnels that use their cores. Their hosts withheld up to 70% of a machine's CPU time. **Speed varied by a factor of 2 between clusters, and that decides several rows.** *Fast* and *slow* below refer to that.
- Every process had a hard limit of 20,000 descriptors, which could not be raised. So the aggregators held 72,000 connections, and the edges 162,000.
- A pause is SIGSTOP. An outage is SIGKILL, so the page cache survives; there was no power loss. A dead node is stopped for 8 s, and then killed and restarted. Recovery counts from the resumption or the restart.
- A load process has recovered once, in each of 3 s, it completes 90% of its reads, under 1% fail, and their median is under 500 ms.
- The 100 victims of five kinds of cheat are served within 8 s, and ten are killed after 5 s. The provider lets their relayed calls hang. They share a source address with 5,400 sessions, [because otherwise they skip the queue](bug-load-differed-from-phones.md).

Each figure is of one run unless it has commas.

## Phases at `417980a4`, on a slow cluster

| Phase | Half; 90%; the last | Target | Limit, and how it is counted | On a fast cluster, at `8863f8e9` |
| --- | --- | --- | --- | --- |
| Read, p50 and p99 of each process | 47; 47; 47 ms and 188; 211; 211 ms | | 9 ms: four round trips and two syncs | p50 30 ms, p99 119 ms |
| Write | 42; 47; 67 ms and 133; 188; 237 ms | | The same | p50 27 ms, p99 106 ms |
| Receipt to `saved` | p50 8.4 s, p99 19 s | | 6 s: finality | p50 7.5 s, p99 11 s |
| Operation to verdict, with the pauses; with the outages | At most 39 s; 55 s | | 14 s after the epoch's end | |
| Cheat to conviction | 7.1; 7.3; 7.4 s | 8 s | 6 s: finality. The hanging relay adds 1 s | |
| The same after 10 s of withholding | **26; 46; 58 s** of the 90 convicted. No killed victim convicted. In a second run, **20 within 22 to 30 s** | 10 s | 11 s: 108,000 handshakes at 10,000 a second. Then the queue must be short, and 6 s | At `8bd4c79b`: 7.4; 8.4; 8.8 s and 8.0; 9.9; **12.7 s**, with every killed victim |
| The same through a 6-block fork, 25 victims | **None within 28 s** | 16 s | 13 s | Not measured |
| Handshakes per session in 15 s of withholding; dials refused | 0.9; **34%** | 1.5; 10% | 1 | **1.8; 15%** |
| Recovery from a 4 s pause of the validators | 0; 0; 0 s | 6 s; 8 s | 0 | 0; 0; 0 s |
| Of the servers | 4; 4; 4 s | The same | 4 s, at twice the usual rate | 3; 3; 3 s |
| Of the aggregators | 4; 5; 5 s | The same | The same | 3; 3; 3 s |
| Of the edges | **11; 11; 11 s** | The same | The same | **7; 8; 9 s** |
| From 12 s without servers, ready after 4 s | 9; 9; 9 s | 12 s; 20 s | 10 s, because older calls have expired | 6; 6; 7 s |
| From 15 s without two aggregators, ready after 4 s | **15; 16**; 16 s | The same | The same | 7; 7; 7 s |
| From 15 s of withholding | **18; 19; 21 s** | The same | The same | 6; 7; 11 s |
| From 12 s without any node, ready after 1 to 10 s | **None in 33 s,** and no block for about 4 s | The same | 12 s and more: 125,000 handshakes at 10,000 a second | **21 s; over 33 s** |
| From a restart of all aggregators, ready after 3 s | 6; 6; 7 s. Writes are `saved` again after 4 s, and the next verdict is at most 5 s late | 15 s | 8 s | 6; 6; 6 s |
| From a dead leader; edge; aggregator | The worst second has 59,000; 58,000; 55,000 operations. 4 fail in all | No worse | 64,000 | 63,000; 57,000; 63,000 |
| Least goodput in 2 s at three times the reads | **80%** of 147,000 a second | 90% | | 90% of 175,000 |
| Twice the writes for 8 s | None fails | | | None fails |

`140007fe`, which changes when a status check reaches a validator, came after these runs. Ten million keys were not run on separate machines.

## What the machines did

Ranges over the machines of a role, in percent of their cores. The kernel's share is mostly sending, and includes the tunnels.

| When | Role | Computing | Kernel | Waiting for the disk | Withheld by the host | Idle | The program's cores, in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No fault | Edges | 19 to 24 | 36 to 44 | 0 | 0 to 28 | 16 to 36 | 6.7 |
| | Servers | 12 to 19 | 21 to 27 | 2 to 3 | 1 to 8 | 51 to 62 | 3.8 |
| | Aggregators | 6 to 7 | 7 to 10 | 3 to 4 | 0 to 46 | 34 to 83 | 2.7 |
| | Validators | 3 | 6 to 8 | 0 | 0 to 4 | 84 to 91 | 0.6 |
| | Load | 15 to 27 | 14 to 18 | 0 | 0 to 20 | 46 to 69 | 40 |
| After the edges' pause | Edges | 27 to 31 | 47 to 49 | 0 | 19 to 23 | 1 to 3 | 9.1 |
| Three times the reads | Edges | 29 to 31 | 42 to 46 | 0 | 19 to 25 | 1 to 4 | 9.2 |
| Withholding | Aggregators | 43 to 46 | 37 to 38 | 0 to 1 | 5 to 7 | 10 to 12 | 13.0 |
| | Load | 22 to 34 | 16 to 24 | 0 | 0 to 38 | 22 to 56 | 55 |

The steady state is unchanged: 215 µs per operation against a roofline of 52. A read mostly waits, for an edge's batch of 32 ms, a server's submission of 11 and its confirmation of 9.
Handshakes are 22% of an edge's profile, and about half of an aggregator's in a withholding. An edge's program gets only one of its three cores, so a refused call costs nearly as much as a served one.

## Old and new, alternating on one slow cluster

`73e681da` had the load generator's fixes. The runs ended 22 to 30 s after the cheats.

| | `73e681da` | `6c4bd20f` |
| --- | --- | --- |
| Cheats convicted, of 100 | 71, 50, 43 | 100, 100, 100 |
| Their p99, s | | 8.3, 7.4, 9.0 |
| Convicted after 10 s of withholding | 62, 60, 58 | **27, 12, 37** |
| Dials to aggregators and validators in its first 15 s, millions | 4.6, 4.6, 4.9 | 0.63, 0.64, 0.61 |

**Why the new code is worse there.** In both, about 70% of the victims' dials time out in TCP. An old victim's dial that connected was served newest first: 53 of 88 took under 3 s. A new one waits its turn: 91 of 98 took longer, and its call had often ended by then.

## What each step gained in a withholding

These ran on different clusters, so only the counts compare well.

| Commit | Dials to the auditors in 15 s | Handshakes a second | Convicted by the run's end | What the counters showed |
| --- | --- | --- | --- | --- |
| `73e681da` | 2.5 to 4.9 million | Falls below 1,000 | 58 to 62 | Boundary queries were as many as reports |
| `94f03cbb`, arrival order | 4.0 million | **About 50,** with 72% of the profile in TLS | 49 or more | A full port evicted the head of the queue at its key exchange |
| `be1a4c7e`, one member | 680,000 | Falls to 700 | 78 | Over 90% of the finished key exchanges were evicted before the client's reply |
| `8863f8e9`, no wasted exchange | 546,000; 387,000 | 12,000; 17,000 to 24,000 | 80 | The same code on the same machines collapsed once and then did not |
| `8bd4c79b`, a longer read pause | 391,000, 400,000 | 18,000, 17,000 | 100, 100 | The dials fall once the first wave has passed |
| The same with **7 aggregators of 8 cores** | 177,000 | 27,000 in the first wave | 100, p99 8.0 s | They hold every session: 1.05 handshakes each, none refused, and reads go on at the full rate |
| `417980a4`, no boundary queries | 545,000, 557,000 | 7,000 to 11,000 | 44, 20 | Reports are 23,000 calls a second, attestations 7,000 and status checks 6,000 |

The run with 7 aggregators changed cores and connections together, and does not separate them.

## Why the last were last

- **Withholding:** 30,000 to 43,000 dials a second meet a third of that capacity. An answered session is evicted within about a second, so each further call is a dial. Once the queue exceeds 2.75 s, sessions dial a second member, and the machine's network begins to lose SYNs. A tunnel's one thread was 90% busy then. After about 20 s the statuses expire, and the validators are flooded too.
- **The edges' pause:** every session makes one hedged dial during it. The edges then accept and close about 90,000 abandoned connections before they reach the 14,000 sessions that are really new, and have only a quarter of their capacity to spare.
- **Two aggregators:** closing sessions wait for their attestations, and fill the edges to their limit. The evicted sessions dial again, 206,000 times in 12 s. On the fast cluster the edges only just reached their limit.
- **Everything:** refused dials still run at about 300,000 a second, which saturates the load machines, so **this row partly measures the generator**. Afterwards status checks and direct attestations hold the validators at 99%.
- **In the other rows** the last process was at most 5 s behind the median. The largest gaps were on machines that lost over half of their time to their hosts.

## Were the answers right?

| Run | Operations | Result |
| --- | --- | --- |
| Cheats; withheld cheats (`8bd4c79b`) | 2.9 and 3.1 million | Every check passes |
| Withheld cheats (`417980a4`) | 3.0 million | Every guarantee's check passes. The cheats' own check fails for the ten killed victims |
| Pauses, the crowd and the withholding | 12.9 million | Every check passes |
| Outages | 12.2 million | **Linearizability, G2 and G8 failed** 11 or 12 times. The checker overlooked a forced deletion if a read of the next version was sorted before its put. With that corrected, every check passes |

The other runs were stopped after their traffic, and not checked. In one of them an outage of the servers, which began 5 s after an epoch's end, made that epoch `unverified`.

## 252,000 clients

This ran once at `d6f266d7`, with 144,000 operations a second, 21 edges and 32 load machines, and was not checked. It ran although 108,000 had not passed every fault.

| Case | Result |
| --- | --- |
| No fault | All carried. Read p50 106 ms, p99 841 ms |
| 100 cheats | 7.2; 7.4; 7.5 s |
| 4 s pause of the aggregators; of the edges | 6; 6; 9 s, and **16; 17; over 22 s** |
| 10 s without servers, ready after 9 s | **15; 17; over 26 s** |
| 15 s of withholding | **No process recovered in 29 s** |

**The first limit is the aggregators' intake in a withholding.** They got 100,000 dials a second, and completed under 100 for 30 s. TCP connects timed out while the machines were a quarter idle, which points at the tunnels. The second is the edges' spare capacity. A million was not run.

## What stands in the way

1. **Aggregators that cannot hold every session.** New and closing sessions alone need 7,200 handshakes a second, and a victim cannot be told from the others before its handshake. Either the aggregators are sized for that, or a report must cost less than a TLS handshake.
2. **One hedged dial for each session when all edges are silent.** The same hedge is what makes one dead edge harmless.
3. **Refused dials and status checks after an outage of everything.**

## Wrong guesses

- The old code convicted within 8.6 s in the first withholding. That was the victims' own source address.
- Two passes at `8bd4c79b` looked like the fix. They were a fast cluster.
- 100 cheats in one fork never ended, on one machine too. The injector holds the last losing block until all evidence is pending, and the mempools stopped at about 400 writes, so the case uses 25. That hold also means that one late victim delays the whole fork.
- A load process that stayed behind spent 59% of its time in `runtime.adjustsudogs`, which walks the whole queue of a mutex when a waiter's stack shrinks. The counters had such a mutex until the last runs, so earlier tails are overstated. Without it the median recovery from an outage of everything stayed at 27 s.
