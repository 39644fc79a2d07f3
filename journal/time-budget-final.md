# The final check at Woodvale's size

**The questions,** which one machine cannot answer because the clients alone need over 100 cores in a fault:

1. Does a whole history of 108,000 independent clients and a million keys pass every check, through power loss, a withholding and 100 cheats? None had been checked since the fourth release.
2. Where does the time go in that run?
3. Does the history of a withholding with 100 cheats pass too, also through a 6-block fork, and does a second group of aggregators meet the deadline that one group misses?

## Method

The machines are those of [time-budget-connections.md](time-budget-connections.md), and one more with 8 cores serves the cheats and runs `tallyrod check --clock-tolerance 100ms` after every load process has exited. The traffic is `scenarios/woodvale-phones.yaml` with new seeds, a key skew of 1.02, a publisher skew of 1.1 and `fails_closed`. The nodes are unchanged, and the process of the cheats also prints each first conviction.
A power loss drops unsynced writes. Traffic between the machines goes through tunnels that use their cores, and latencies come from buckets that are 12% wide. Each column is one run on another cluster.

| Second | Event of the long runs |
| --- | --- |
| 15 to 20 | Power loss of one server and one aggregator |
| 28 to 34 | Three times the writes, 30% of them deletions |
| 48 to 60 | Power loss of every node |
| 95 to 110 | The provider withholds confirmations and relays |
| 157 to 165 | 100 cheats of five kinds. Ten victims exit after 5 s |

## Were the answers right?

| Run | Commit | Keys | Operations checked | Saved writes read back | Result |
| --- | --- | --- | --- | --- | --- |
| Long, first | `8076f01a` | 1,000,000 | 9,823,559 | 1,609,331 | Linearizability and G1 to G9 pass |
| Long, final | `92a23a52` | 1,000,000 | 10,699,807 | 1,659,571 | The same |
| Cheats in a withholding | `1a0adff5` | 100,000 | 1,286,219 | 186,351 | The same |
| With two groups | `1a0adff5` | 100,000 | 1,227,068 | 182,884 | The same |
| Through a fork | `1a0adff5` | 100,000 | 1,274,780 | 189,809 | The same |

No epoch was `unverified`, and all 500 cheats were convicted. The [three open results of the fourth release](open-results-of-the-full-size-runs.md) did not recur.

## Phases

Three figures are the time by which half, 90% and all of the 40 load processes, or of the cheats, had finished. A process has recovered once, for 3 s, it completes 90% of its reads, under 1% fail, and their median is under 500 ms.

| Phase | Long, final | Long, first | Target | Limit |
| --- | --- | --- | --- | --- |
| Read in the first 45 s, p50; p99 | 38; 266 ms | 42; 150 ms | | 9 ms: four round trips and two syncs |
| The processes' p99 | 188; 211; 1,496 ms | 150; 168; 168 ms | | |
| Write, p50; p99 | 38; 237 ms | 42; 150 ms | | The same |
| Write in the burst, p50; p99 | 47; 266 ms | 53; 119 ms | | |
| Receipt to `saved` before the outage, p50; p99 | 7.5; 8.4 s | 7.5; 9.4 s | | 6 s: finality |
| Operation to verdict, p50; the last | 25; 52 s | 23; 49 s | 60 s | 14 s after the epoch's end |
| Cheat to conviction | 7.1; 7.8; **8.7 s** | 7.2; 7.3; 7.6 s | 8 s | 6 s: finality |
| Recovery from the power loss of two nodes, and from the burst | 0; 0; 0 s | 0; 0; 0 s | 0 | 0 |
| From that of every node, after their start | **18; 23; over 35 s** | **27; over 34 s** | 12 s; 20 s | 12 s |
| From the withholding | **16; 17;** 19 s | **24; 26; 42 s** | 12 s; 20 s | 10 s |

The convictions' p99 was 8.65 and 7.49 s. The servers served again 6 and 10 s after their start. The load generator reported itself as the limit in the outage, so that row partly measures it.

| 100 cheats, 10 to 18 s into a withholding | Half; 90%; the last | Target |
| --- | --- | --- |
| One group | 7.2; 7.5; 7.8 s | 10 s |
| Two groups | 7.2; 7.6; 8.0 s | 10 s |
| One group, and a 6-block fork 2 s after the first cheat | 12.2; 13.7; 14.1 s | 16 s |

Those three ran on one fast cluster, whose aggregators completed 15,000 to 19,000 handshakes a second. Those of the long runs completed 8,000 to 12,000, and [a slow cluster misses that target](time-budget-priority.md).

## What the machines did

Percent of their cores, over the machines of each role, in the first 15 s of the final run. The kernel's share is mostly sending, and includes the tunnels.

| Role | Computing | Kernel | Waiting for the disk | Withheld by the host | Idle | The programs' cores, in all | Sent, MB/s each |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Edges | 17 to 23 | 36 to 46 | 0 | 1 to 30 | 13 to 42 | 6.3 | 20 to 23 |
| Servers | 12 to 17 | 18 to 24 | 2 to 3 | 1 to 4 | 56 to 66 | 3.7 | 12 to 28 |
| Aggregators | 7 to 10 | 6 to 10 | 3 to 4 | 2 to 54 | 26 to 81 | 3.0 | 0.5 |
| Validators | 2 to 4 | 5 to 10 | 0 | 0 to 13 | 73 to 92 | 0.6 | 0.5 |

The nodes take 210 µs for each operation, against a roofline of 52, and 200 in the fourth release. An edge's threads wait 0.6 to 1.7 s of each second for a core.

| Median machine, percent busy | Validators | Servers | Aggregators | Edges | Load |
| --- | --- | --- | --- | --- | --- |
| 5 to 10 s after the restart | 97 | 84 | 82 | 94 | 96 |
| In the withholding | 15 | 28 | 94 | 72 | 52 |
| In the 10 s after it | 25 | 39 | 65 to 90 | 96 | 63 |

## Why the last were last, and what stands in the way

- **Convictions:** seven took over 8 s in the final run. The hosts withheld 11 to 16% of the median aggregator's CPU time then, against 3 to 4% in the first run. They were not traced further.
- **After the restart,** the validators hold all their 125,000 connections, complete 300 handshakes a second and refuse about 20,000 dials. Every session has lost its status, and their 14 cores spend the time on packets.
- **After the withholding,** the edges are the limit. Sessions that wait to close keep their connections while 3,600 new ones start each second, so the edges reach their limit of 161,000. They then complete 2,000 to 3,000 handshakes a second and refuse 22,000 to 38,000 dials. Every process had only 20,000 descriptors; the default of 65,536 connections was not measured.

**A wrong guess.** A second group does not help in a withholding. Reports go to group 0, which cosigns, so the eight machines held 79,000 connections and the four 72,000.
