# Fair shares among clients, publishers and value sizes

**Decision.** While any replica has light clients, each flow gets `share_rate` times a factor from 1/8 to 64, which follows the latency of ticks. A flow is a connection, a publisher, or a size class of large responses.
A large write request is verified and submitted in parts, and [large values](large-values.md) bypass the log. A connection holds no more of a limit than it leaves free, and the leader proposes small submissions first.
An edge applies the same queue to its connections. The rules are in `sequencing/share.go` and `sequencing/congestion.go`.

## Problem

One stream connection could fill all 32,768 pending keys. A request waits for its whole batch and those before it, so one greedy client or publisher raised the others' median read about tenfold.
The target is the others' p99 within 2 times.

## Method

An 11-node cluster runs on 4 cores of an 8-core virtual machine, and the generators on the other 4. The others are 16 SDK sessions with 300 confirmed reads and 100 writes a second, in an open loop.
Each case is 4 s alone and then 9 s beside the greedy client. "Seven machines" gives each server and aggregator 4 cores of its own, behind tunnels.

## Results

At 5c9af58, with 11 nodes on 4 cores of a quiet virtual machine. The others' read p99 alone was 8 to 12 ms, and 13 to 18 ms through an edge. The table has its multiple in each run; the third series was cut short.

| Beside | At the servers | Through an edge |
| --- | --- | --- |
| One connection reading single keys | 1.3, 1.7, 1.3 | 1.6, 1.6 |
| One connection reading 64 keys at a time | 1.7, 2.4, 2.0 | 1.8, 1.8 |
| Batches of 128 small writes | 2.8, 2.0, 2.4 | 2.3, 1.8 |
| Values of 32 KiB | 1.9, 2.0, 2.0 | 2.1, 1.6 |
| Values of 64 KiB | 2.0, 2.0, 1.8 | 1.4, 1.4 |
| Values of 1 MiB | 1.6, 1.7, 1.8 | 1.3, 1.4 |
| Values of 16 MiB | 2.5, 1.9 (21 and 16 ms) | 1.9, 1.6 (30 and 20 ms) |
| 4 downloads of 16 MiB in a loop | 2.1, 3.9 | 6.4, 7.5 (104 and 96 ms) |
| 1,000 concurrent single writes | 4.7, 5.8, 5.8 (47 to 61 ms) | 5.1, 4.0 |

**18 of the 43 figures exceed 2 times, so the target is missed.** Outside the last two rows the largest is 2.8, and no p99 exceeds 33 ms.
The single writes ran at about 12,000 a second and kept 2.9 to 3.6 of the 4 cores busy: the factor was at its minimum, which does not apply to them. The downloads through an edge were not profiled.

**Import is not yet work-conserving there.** 30,000 keys took 7.6 and 4.2 s beside light clients and 2.1 and 1.5 s without, and the others' read p99 was 93 and 49 ms. 80 MiB took 4.1 and 2.6 s against 1.7 and 1.5, at 17 and 13 ms.
One earlier run on seven machines gave 2.4 s against 1.5 for the keys (the fixed rate: 10.2 against 2.3), and 3.4 s against 2.3 for 80 MiB (35.0 against 4.1).

**The cost at peak throughput.** Three servers of one core answered 433,000, 433,000 and 434,000 reads a second on 300 streams. With the light clients and their work, which enforce the shares, it was 427,000, 426,000 and 404,000.
The share queue and the quotas took 0.5%, 1.6% and 0.6% of a server's profile.

## The adaptive rate

The fixed rate of the next section left capacity unused: on seven machines, importing 30,000 keys took 10.2 s beside light clients and 2.3 s without, and 80 MiB 35.0 and 4.1 s.
Each row is one run and adds to those above it. The read p99 alone was 13 to 23 ms.

| Step | Result |
| --- | --- |
| The factor rises until ticks are late. The baseline follows the median whenever this replica has no heavy flow | Worse: the others' p50 climbed from 9 to 36 ms over the cases. A heavy flow on another replica can raise that baseline; the host was slower too |
| The baseline rises by at most 8% a second. Large requests go in parts | Beside 128 values of 32 KiB a request, p99 37 ms instead of 167 to 267. Values of 1 MiB ran at 16 a second instead of 3 to 6 |
| Parts of 64 writes instead of 32 | Batches of small writes fell to 1,800 writes a second, at a p99 of 45 ms. The profile showed lookups of conflicting entries: the SDK hedged the requests that waited, and the copies took the share |
| A copy that was applied elsewhere is refused at no cost, and signatures are verified when a part is due | 2,100 a second at 30 ms |
| Large responses share by size class | Beside 4 downloads of 16 MiB in a loop, p99 33 ms instead of 59 to 80 |
| A baseline for each kind of submission | No gain shown |
| Single small writes count for their publisher beyond 320 a second | Not measured alone. 1,000 concurrent ones still saturate the 4 cores at 5,600 a second, which is within their share |
| The factor falls below 1 only at 2.25 times the baseline, instead of 1.5 | On seven machines the keys took 2.4 s instead of 3.1, and 80 MiB 3.4 instead of 3.8 |

Single small writes are never limited to less than `share_rate`. Otherwise the late ticks of an epoch boundary would throttle a publisher that writes at a steady, ordinary rate.

## The fixed rate

An 11-node devnet pinned to 2 cores of a shared 32-core machine, with generators on 4 others. The others are 8 readers and 16 writers of 256 bytes, with the released Go SDK, so without confirmations.
Three alternating runs of 4 s per case, at load averages of 138-133, 103-88 and 104-78 (shares) and 132-105, 106-111 and 69-52 (ec8cefd). A p99 rests on 200 to 1,100 samples.

| Beside | Read p99, ec8cefd (ms) | Shares | Write p99, ec8cefd | Shares | Median read p50, ec8cefd | Shares |
| --- | --- | --- | --- | --- | --- | --- |
| Nobody | 33, 44, 35 | 42, 55, 55 | 39, 185, 55 | 55, 242, 87 | 6 | 8 |
| One connection, 1,000,000 keys/s | 167, 122, 170 | 83, 114, 82 | 51, 248, 214 | 151, 81, 117 | 81 | 21 |
| 16 batches of 128 writes at once | 211, 327, 192 | 81, 49, 64 | 320, 368, 227 | 164, 102, 93 | 87 | 14 |
| 16 values of 64 KiB | 160, 254, 317 | 43, 46, 100 | 143, 305, 459 | 70, 61, 150 | 66 | 10 |
| 8 values of 1 MiB | 133, 194, 170 | 278, 50, 64 | 270, 406, 312 | 452, 72, 110 | 73 | 10 |
| 2 values of 16 MiB (one run of 9 s, load 37-49; alone 31 and 52) | 485 | 964 | 771 | 1,642 | 12 | 18 |

Up to 1 MiB, the median p99 is 0.8 to 1.5 times that beside nobody, against 3.9 to 7.3 on ec8cefd. Five of the 24 single figures exceed 2 times, and the baseline itself varies 4 times, so the target is likely but not established.
Two earlier runs at load 25-40 were worse (up to 9 times). There the greedy flow started 0.7 s before the first light client, so its unlimited start was in the sample.

**16 MiB missed the target, and was worse than on ec8cefd.** A value was one Raft entry, so no rate hides it. In one run, servers and aggregators used about 3 CPU seconds for each value, against 1.1 on ec8cefd,
whose aggregators had stored far fewer of them by then. The commit before the shares was as slow (853 and 2,349 ms, load 96).

**The cost.** Beside one light client, importing 15,000 keys took 16.2 s instead of 5.3, and 40 MiB 12.2 s instead of 2.8 (load 32-39, against the commit before).
On the idle devnet the keys took 9.0, 7.2, 8.5 and 8.1 s against 5.8, 5.7, 7.6 and 8.1: bursts of one-key reads during the import count as light clients, which enforces the shares for about a third of the time.
Their source was not identified.

## Options

| Option | Result |
| --- | --- |
| Fair order alone | Rejected by reasoning: every request still waits for the whole batch |
| A fixed rate alone | Built first. 5,000 writes a second exceed this devnet's capacity: the others' read p50 was 46 ms beside batches and 113 ms beside 64 KiB values (one run, load 75). The congestion factor gives 14 and 10 ms |
| A request counts for at most 1 s | One 16 MiB value a second saturated the devnet, so it is 3 s. That left p99 unchanged |
| A share equal to the others' total | Rejected by reasoning: two greedy flows raise each other's share |
| Congestion for reads and small writes too | Rejected by reasoning: it would throttle a proxy's connection, which has many clients |
| Charging every write to its signer | Anybody could spend a publisher's share with writes copied from the log. Only a version that is not yet applied counts |
| Source addresses as flows | Not built: NAT and proxies merge many clients. So a reader with many connections has many shares |

The quota for each connection and the order at the leader have tests, but were not measured by themselves. Neither was the edge's share, nor pacing by really slow aggregators.
