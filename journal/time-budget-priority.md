# Convictions and recovery with 108,000 phones, after the second connection fixes

**The questions,** which one machine cannot answer because the clients alone need over 100 cores in a fault:

1. Does a victim's report pass the other sessions' handshakes in a withholding, or is it lost before the aggregator reads its first bytes?
2. How long do 108,000 sessions need to recover from a pause of the edges and from an outage of everything, once their refused dials are bounded?

## A victim's report

It was delayed before the aggregator read it: the network from the clients queued for 3 to 8 s. Now that a session stops dialing once two members have its view, the report passes. [view-hints.md](view-hints.md) has every run.

| Cheats, after the start of the withholding | Half; 90%; the last | Limit | Why the last were last |
| --- | --- | --- | --- |
| 10 to 18 s, two runs | 7.1; 7.5; 7.7 s and 7.2; 7.6; 7.7 s | 6.5 s: finality | Mostly padded branches, which wait 0.5 s for the replay |
| 1 to 9 s, one run | 7.7; 10.8; **12.3 s** | The same | 50,000 first and second dials a second. One TCP connect in ten of the victims took over 0.9 s |

The aggregators were 68 to 93% busy during the cheats, and completed 12,000 to 18,000 handshakes a second. No run of that build had a slower cluster, and no history was checked.

## The final design on a slow cluster

The method is that of [time-budget-connections.md](time-budget-connections.md), with 100,000 keys and unchanged nodes. The process that serves the cheats also printed each first conviction at once. The aggregators completed 7,000 to 10,500 handshakes a second. No history was checked. The build includes the fix of a lost hint, which the runs above lack.

| 100 cheats, 10 to 18 s into a withholding, alternating | `192f07f2` | With view hints |
| --- | --- | --- |
| Convicted by the run's end, 19 to 27 s after them | 20, 35, 51 | 98, 65, 84 |
| Of those, within 10 s | 0, 3, 3 | **17, 12, 30** |
| Of the ten victims that were killed after 5 s | 2, 2, 2 | 10, 6, 7 |
| Time until half of the 100 were convicted, s | | 12.1, 17.9, 13.8 |

| Phase, one run each | Half; 90%; the last | Target | Limit | On a fast cluster, before the last fixes |
| --- | --- | --- | --- | --- |
| Read; write, without a fault | p50 42 ms, p99 119 ms; the same | | 9 ms | p50 30 ms, p99 67 ms; 24 and 60 ms |
| Cheat to conviction | 7.0; 7.3; 7.4 s | 8 s | 6 s | |
| Recovery from a 4 s pause of the edges | **9; 10; 11 s**, was 11; 11; 11 | 6 s; 8 s | 4 s | 6; **7**; 7 s, was 7; 8; 9 |
| From 15 s without two aggregators | 10; 11; 11 s, was 15; 16; 16 | 12 s; 20 s | 10 s | |
| From 12 s without any node | **18; 23; 26 s**, was over 33 | The same | 12 s | 11; **13**; 17 s, was 21; over 33 |
| From 15 s of withholding | **Not within 18 s,** after which the run ended. Was 18; 19; 21 | The same | 10 s | About 8 s |
| Least goodput in 3 s at three times the reads | 91% of 126,000 a second. Was 80% of 147,000, in 2 s | 90% | | |
| Twice the writes for 6 s | None fails, and their p99 is 133 ms | | | |

The earlier figures are from other clusters.

| Median machine, percent busy, of which the host withheld | Validators | Servers | Aggregators | Edges | Load |
| --- | --- | --- | --- | --- | --- |
| No fault | 11, 0 | 38, 0 | 12, 0 | 67, 2 | 35, 2 |
| During the withheld cheats | 21, 2 | 30, 1 | 92, 8 | 76, 9 | 56, 2 |
| After the edges' pause | 11, 0 | 35, 4 | 31, 1 | 99, 22 | 69, 5 |
| During the outage of everything | 44, 5 | 25, 0 | 25, 1 | 25, 1 | 93, 3 |
| After it | 99, 23 | 92, 12 | 80, 1 | 91, 15 | 95, 6 |

The load generator reported itself as the limit in the outage and the withholding, so those rows partly measure it.

## What stands in the way

1. **Packets to the aggregators.** In a withholding they refuse 25,000 to 45,000 dials a second besides those that they complete. On the fast clusters, the victims' hints were late only while such dials queued in the network. That is the likely cause here too, but these runs did not trace the victims. A hint cannot pass a queue that precedes the process.
2. **The validators after 20 s of withholding.** The statuses expire, and their machines reach 90%, against 98% before.
3. **Refused dials in an outage.** They alone keep the load machines at 93%, and the machines of the dead validators at 44%.
4. **The edges' spare capacity,** a third, which sets the time after their pause and after a withholding.

**A wrong guess.** Three passes on fast clusters again looked like the fix.

## Cost in the steady state

`scenarios/woodvale-revocations.yaml`, alternating on one idle machine with 32 cores, before the last fixes of deletions and hints: a write's p99 was 97, 87 and 84 ms at `192f07f2`, and 82, 82 and 83 ms after. With those fixes, on a busier host, it was 177, 100 and 85 ms against 91, 83 and 88. Every check passed.

## One machine

The stress checks ran once on the final build, two at a time on 10 cores each. Recovery from a stall, direct attestations, slow downloads and a hot key pass. **Three fail:** the slowest of 21 convictions took 10.9 s; in a withholding 20 were convicted, the slowest after 11.8 s; and a crowd's goodput fell to 68% of its peak.
