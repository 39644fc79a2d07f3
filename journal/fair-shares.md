# Fair shares among clients, publishers and value sizes

**Decision.** While any replica has light clients, each flow is submitted at no more than `share_rate`. A flow is a connection, or the publisher of a write request.
Large write requests count up to 8 times while commits are delayed. A connection holds no more of a limit than it leaves free, and the leader proposes small submissions first.
An edge applies the same queue to its connections. The rule is in `sequencing/share.go`.

## Problem

One stream connection could fill all 32,768 pending keys. A request waits for its whole batch and those before it, so one greedy client or publisher raised the others' median read about tenfold.
The target is the others' p99 within 2 times.

## Figures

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

**16 MiB misses the target, and is worse than on ec8cefd.** A value is one Raft entry, so no rate hides it. In one run, servers and aggregators used about 3 CPU seconds for each value, against 1.1 on ec8cefd,
whose aggregators had stored far fewer of them by then. The commit before the shares was as slow (853 and 2,349 ms, load 96). Replicating values in chunks, outside the batches, was not tried.

**The cost.** Beside one light client, importing 15,000 keys took 16.2 s instead of 5.3, and 40 MiB 12.2 s instead of 2.8 (load 32-39, against the commit before).
On the idle devnet the keys took 9.0, 7.2, 8.5 and 8.1 s against 5.8, 5.7, 7.6 and 8.1: bursts of one-key reads during the import count as light clients, which enforces the shares for about a third of the time.
Their source was not identified. The effect on peak throughput is unmeasured.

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
