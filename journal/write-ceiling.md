# The cost of a write on one node

**Decision.** One log stays, and the state is partitioned inside the node. Entries are written once, to a commit log that is also Pebble's write-ahead log. Records reach Pebble in a slow rotation, as ingested tables.
The trie's 16 shards update in parallel from 80 writes, and the levels above them from 512. An aggregator checks signatures while it updates the trie and syncs the previous page. A replica applies a backlog as one change.
Signatures stay with the library, and are now half of an aggregator's CPU.

## Problem

One log took 32,000 confirmed writes a second with half of the cores idle, and an aggregator needed 34 ms for a page at 18,500 ([separate-machines.md](separate-machines.md)). The targets were 100,000 a second on about 5 cores,
2 ms for a tick of 240 writes, and 15 s for a restart under ten times the load.

## Method

`go test ./internal/directory -run xxx -bench 'Apply|Replay' -benchtime 1x -timeout 0 -keys 10000000` has the keys, publishers and values of `woodvale-10x.yaml`, and a batch every 6 ms.
Apply is a replica from a committed batch to its head, without signatures. Replay is an aggregator of group 0 from a streamed page to its sync, with its values. CPU is that of the process, compactions included.

The machines were virtual, with 8 cores of an AMD EPYC. Their hosts were shared: at times 7% of the CPU was stolen, and a parallel step waits for its slowest core. The first touch of a free page cost up to 20 µs,
so the final runs fill the page cache first. The runs under "Steps" did not.

## Roofline

| Per write | Least cost here | Why |
| --- | --- | --- |
| 25 trie hashes | 4.9 µs | A root per entry. The standard library takes 196 ns for 65 bytes; its two blocks alone take 100 ns |
| Key, record, value, leaf and log node hashes | 1.3 µs | Estimated from the same rates |
| Cache misses of one path | 1 µs | With 32 paths in flight |
| 440 bytes to the page cache | 0.2 µs | |
| Signature, on aggregators and two servers | 15 to 22 µs | The library, in batches of 512 and 24 with warm caches ([aggregator-cpu.md](aggregator-cpu.md)) |

So a replica needs about 7.5 µs and an aggregator 25. They took 33 to 41 and 76 to 94. Pebble wrote 5.5 KB per write on a replica, and 8.6 KB on an aggregator.

## Result

One machine with a busy host, the builds alternating, with `-ticks 1200`. The budget ended the series after two rounds; the first figure of three is an earlier run with 2,500 ticks.

| Figure | Before (`69fbf9a`) | After (`5b0edc0`) |
| --- | --- | --- |
| Apply 240 writes, p50 ms | 3.7; 4.1 | 1.8; 3.1; 2.3 |
| p99 ms | 23; 41 | 2.5; 10; 5.2 |
| CPU per write, µs | 42; 45 | 28; 40; 31 |
| Apply at 100,000 writes/s, µs | 39; 35 | 23; 31; 27 |
| Apply 10,000,000 new keys, writes/s | 142,000; 134,000 | 244,000; 164,000; 201,000 |
| Replay and sync 240 writes, p50 ms | 39; 13 | 4.8; 5.1 |
| p99 ms | 78; 48 | 7.3; 13 |
| CPU per write, µs | 123; 100 | 69; 73 |
| Replay ceiling, writes/s | 42,000; 56,000 | 103,000; 115,000 |
| CPU per write there, µs | 85; 79 | 55; 51 |
| Disk bytes per write at 240: replica; aggregator | 5,600; 9,900 | 1,500; 1,600 |

At Woodvale's 24 writes a tick and 1,000,000 keys, both builds ran side by side for 132 s, three times. A replica took 52, 57 and 48 µs per write before and 46, 48 and 43 after; an aggregator 125, 121 and 120, and 117, 118 and 110.

An aggregator misses the 2 ms, and needs 5.7 cores for 100,000 writes a second. At 240 writes its profile has 31 µs of signatures per write, 8 of rotations, 7 of the trie and 4 of the commit and its sync.

## Steps

One run each, each adding to the previous, so small differences are noise.

| Build | Apply 240: p50; p99, ms | Apply, writes/s; µs each | Replay 240: p50; p99, ms | Replay, writes/s; µs each |
| --- | --- | --- | --- | --- |
| Before | 4.1; 17 | 144,000; 33 | 13; 85 | 61,000; 76 |
| Commit log and rotation; shards in parallel from 80 writes, not 256; signatures during the previous page | 2.8; 4.2 | 136,000; 33 | 6.3; 9.7 | 116,000; 54 |
| Prefetch on the core that hashes; scans that do not decode | 2.2; 3.5 | 155,000; 27 | 7.5; 21 | 103,000; 59 |
| Signatures during the trie update; tables of 8 MiB with blocks of 16 KiB | 3.0; 9.8 | 151,000; 23 | 5.0; 8.6 | 119,000; 52 |
| Unsynced commits are written in the background, on a busy host | 3.1; 10 | 134,000; 26 | 6.1; 20 | |
| Roots and entries in parallel; a filled page cache | 1.8; 2.5 | 223,000; 22 | 4.8; 7.3 | 103,000; 55 |

The parts of one row were not measured apart, and the background write showed no gain of its own, although the system call had been a fifth of the serial work in the profile.

**The commit log.** A commit is one frame with its entries and its Pebble batch, and Pebble holds only a reference per 16 KiB of entries. Pebble creates no table before the log is synced, so it is never ahead, and a start repeats the frames after its last flush.
Snapshots and listings bypass the log, where they would stay for the retention. I did not build a separate entry file beside Pebble's own log, which needs two syncs or a second recovery path, nor use Pebble's experimental value separation, which still writes each entry twice.
The price is disk space: a frame keeps its batch, so a retained write takes 531 bytes instead of about 443 on a server, and 290 instead of 205 on an aggregator.

**The rotation** was 32 MiB of records in memory. Now memory has a key hash and a position per write, so a rotation can be as long as the directory, and Pebble rewrites each record about once per rotation. The aggregators' values use the same code.
With Pebble's doubling table sizes the last level was still written 16 GB for 4 GB of records; tables of 8 MiB made that 5.7 GB. A cold read took 29 µs instead of 26, a listing the same time, and a snapshot 15 s instead of 19 (2,500,000 keys, one run).

**Prefetching** ran in the parallel preparation, on other cores than the update, which then took its misses one by one: 5 of a write's 28 µs. The first step alone gained no CPU for that reason.

**Zeros ahead of small syncs** spare them a commit of ext4's journal. At 24 writes a page, three alternating runs on a busy machine: 108, 110, 113 µs per write before and 107, 104, 111 after; p50 3.5, 3.1, 3.5 ms and 3.1, 2.8, 3.5.
Written in one piece of 256 KiB, the zeros made Linux account 4.7 KB per write instead of 1.4.

### Wrong guesses and rejected changes

- `dd` wrote 220 MB/s, the rate of a replica at 40,000 writes, so I took the disk for the ceiling. It was the first touch of memory; the old code sustained 700 MB/s. The ceiling was the aggregator's serial loop.
- Helpers that spin for 150 µs between parallel steps cut a model of a tick from 1.3 to 1.1 ms on six machines, for 40% more CPU. Spinning for 1 ms tripled the CPU. Yielding, or blocking the caller, gained nothing.
- Feeding SHA-256 padded blocks and reading its marshalled state takes 152 ns instead of 196. That is 1 µs per write, and not worth depending on that encoding.
- Vectorized signatures would save about 15 µs per write, by the figures in [aggregator-cpu.md](aggregator-cpu.md), which says why they were removed.

### Defects that crash tests found

A start deleted the last, empty file before it created it again, and a power loss in between left no file at the recovery position. It is now replaced by a rename.
A crash can keep a rotation step's table and lose its commit. The repeated step may then store an older record, so the trie must keep the position of the newer one.
The old test of a forged signature also had a wrong state root, so it could not have noticed a skipped check. The new one has right roots.

## Restarts

One run at `b9b965e` on 10 machines: 3 voters without edges, 4 aggregators, 10,000,000 keys, and 40,000 writes and 60,000 reads a second offered. A server and an aggregator were killed together three times, and started 2 s later.
Every check passed. The generators were saturated and the leader's tunnel was full, so the latencies mean nothing.

| Seconds from the start | Store open | Raft log read | Serving, or cosigning |
| --- | --- | --- | --- |
| Replica | 6.5; 9.4; 9.9 | 7.5; 10.5; 11.1 | 24.2; 25.9; 27.8 |
| Aggregator | 7.4; 6.9; 6.8 | | 14.5; 13.5; 12.3 |

The replicas caught up at about 70,000 writes a second. A tick of 240 writes is too small for 8 cores: in a profile under load, the apply goroutine did 60% of the parallel work itself, because helpers woke late.
So a backlog is now applied in changes of 4,096 writes, and Raft segments are read in parallel. After an outage of 8 s at about 30,000 writes a second, on one saturated machine with 200,000 keys, a replica was ready
after 6.9, 9.8 and 9.1 s before, and 3.9, 4.5 and 5.0 s after. It then shed requests for 2.2 s, because its backlog had counted as slow storage; now that lasts 0.8 to 1.1 s.

With the merged backlog, at the full 640,000 operations a second (`c5e6334`, one run, outages of 5 s), **five of six restarts missed the 15 s**:

| Seconds from the start | Listening | Catch-up, writes/s | Ready | Answering reads, or cosigning |
| --- | --- | --- | --- | --- |
| Replica | 8.0; 14.6; 12.0 | 160,000; 91,000; 117,000 | 12.5; 29.9; 20.9 | 14.6; 32.8; 23.6 |
| Aggregator | 9.5; 10.2; 12.0 | 87,000; 96,000; 71,000 | 21.1; 17.4; 29.1 | 21.9; 21.1; 33.8 |

The rates are computed from the inflow. The hosts stole up to 2.9 of a machine's 8 cores, and each second of opening adds up to a second of catching up, so opening is the bottleneck.

Opening takes 4.7 µs of CPU per key, with no large part left: stored records 46%, the rotation's entries 37% and inner hashes 13%. Checking each publisher once, and not hashing moved leaves, took it from 5.7 µs.
Stored trie leaves might nearly halve it, but a start would no longer verify the records or warm the cache. That was not built.

The same run preloaded 61,000 to 80,000 confirmed writes a second on at most 4 cores a node, but 35,000 for its first 70 s, when the followers sent almost nothing and so seem to have had no clients.
