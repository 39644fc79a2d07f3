# Storage of the log and the state trie

**Decision.** The trie lives in arenas outside the Go heap, beside a ring buffer of records and the recent log hashes, so a usual read does not touch Pebble. [write-ceiling.md](write-ceiling.md) has the commit log and the rotation that replaced the segments and deferred batches below.
The vectorized hashing is removed. [aggregator-values.md](aggregator-values.md) has the aggregators' later value store.

## Problem

A server answers 60,000 to 600,000 reads a second, each with a trie proof, a record, a value and log nodes, and a Pebble `Get` costs
over 10 µs. So a read must not touch Pebble. The trie must also hold 100,000,000 keys in under 250 bytes each, which the Go heap's
default headroom would double.

## Design

| Part | Choice | Reason |
| --- | --- | --- |
| Trie | Arenas mapped outside the Go heap, with huge pages. A node's child references (8 bytes) and child hashes (64 bytes) are in separate arrays | No collector headroom or scanning. A descent chases only the dense array. 1.44 nodes of 72 bytes and a leaf of 96 bytes make 200 bytes per key |
| Record cache | One ring buffer; the trie leaf holds the slot's offset; an update overwrites its slot if the value fits | No second index and no lock of its own on a hit. A reader that misses queues the record for the writer |
| Pebble keys | One per 16 KiB of entries, one per 256 log hashes, one for the state, and one per record | |
| Records | Deferred: 256 partitions in memory, stored in rotation, one per 128 KiB of entries. `Open` recovers the rest from at most about 32 MiB of entries | Sorted inserts, one per key and rotation, and no long commit |
| Log hashes | Bottom rows of 256-hash tiles on disk, 32 bytes per entry. The latest 4,096 tiles of each level stay expanded in memory | No lock for recent nodes. A tile from disk is checked against its parent |
| `FindWrite` | Each entry links the key's previous write, and its latest version that is a multiple of 64 | No index key per write; at most gap/64 + 64 steps |
| Invalid entry | Apply the page to the trie, compare roots, undo on a mismatch, apply the valid prefix | Valid pages keep the batched path |
| Bootstrap, import | Fill a second keyspace, verify it as `Open` does, switch with one commit | A failed or interrupted load leaves the old content |

## Figures of the first design

Shared 32-core AMD EPYC VM with a load average of 3 to 26 from other work. Single runs unless a range is given; repeats differed by 20% or more.

```
go test ./internal/directory/trie -run xxx -bench Trie -keys N
go test ./internal/directory -run xxx -bench 'Server|Replay' -keys N
```

| Trie alone, uniform keys | 1M keys | 10M | 100M |
| --- | --- | --- | --- |
| Proof | 1.2 µs | 1.9 µs | 2.6 µs |
| Update with a root, batches of 16 | 8.2 to 10.0 µs | 11.2 µs | 13.1 µs |
| Peak process memory per key | | | 201 bytes |

| Store, 1M keys, Zipf 0.99, 256-byte values | Wall time | Process CPU |
| --- | --- | --- |
| `Read`: proof, record, endorsement, value; no allocation | 1.7 µs | 1.7 µs |
| `ReadNode`, recent | 17 ns | |
| `HeadAt`, recent | 2.7 µs | |
| A tick alone | 9 µs | 15 µs |
| A write, batches of 16 | 18 to 25 µs | 27 to 36 µs |
| A write, batches of 160 | 17 to 18 µs | 34 to 38 µs |
| `Replay` per write, signature included, pages of 256 | 39 µs | |

With more keys than the record cache holds (about 1,250,000 by default), misses dominate. At 10M keys, right after a bulk load had evicted
the hot keys, a read cost 24 µs and a write 51 to 58 µs of CPU. These and the next figures predate the block cache change below.

The whole store with 10M keys and empty values peaked at 298 bytes per key, and reopened in 11.8 s on 3 cores. That is the trie's 200 bytes
plus about 1 GB that does not depend on the key count (record cache, memtables, tiles). With the larger block cache that extrapolates to about 213 bytes at 100M keys.
The whole-store run at 100M keys was stopped after about 3 minutes, because its rate implied 25 minutes or more. A whole server is measured below.

## What was tried in the first design

**Parallel subtrees** (table in state-root-frequency.md). They lose 30 to 40% at 16 writes, gain 25 to 45% of wall time at 128 and are 2 to
4 times faster from 512. The threshold is 512, so that ordinary batches do not pay for 16 goroutines. Batched hashing later replaced them.

**Pebble options.** The first profile had 30% of the CPU in system calls, mostly 4 KiB table writes. Process CPU per write over 700,000
writes, the four variants running at the same time, once:

| Block size | `L0CompactionThreshold` | CPU |
| --- | --- | --- |
| 4 KiB | 4 | 42.3 µs |
| 32 KiB | 4 | 41.0 µs |
| 32 KiB | 16 | 39.3 µs |
| 4 KiB | 16 (kept) | 36.0 µs |

The guess that larger blocks would remove the system call cost was wrong: its share stayed at 30%, so it follows bytes and not calls.
Bloom filters were added with the higher threshold, for cache misses; they were not measured alone.

**Block cache.** 32 MiB seemed enough behind the record cache, but Pebble deducts its 64 MiB memtables from it, so no index or filter
block was cached. With 320 MiB, a read at 2,500,000 keys and a cold record cache fell from 25.6 to 13.6 µs (one run each, side by side).

**Reusing the encoding buffer of a Pebble batch** cut allocation per write from 4.0 to 1.9 KB in batches of 16. Its CPU gain was within the noise.

**Loading each hash line of a path before hashing it**, to overlap the misses: 8.2, 7.1 and 10.1 µs against 8.2, 9.9 and 10.0 µs,
alternating. Inconclusive, so it was removed.

**Pebble's default reaction to a checksum mismatch** is `Logger.Fatalf` in whichever goroutine reads the block. The store installs a
listener that stops further commits, and the read returns an error.

## Cutting the cost of a write

Every replica and every aggregator pays for each write. In a profile of three servers under Woodvale's mix, `Sequence` was 10.6% of the samples,
and half of that was the search of Pebble's memtable. A 5 s run has no flush or compaction, so it hid the larger cost: over 1,500,000 writes,
system calls that write tables were a third of the process.

The machine was shared, at a load average of 25 to 200, so wall times are unreliable and CPU times vary by 25%. Process CPU per write,
the five builds in turn, three times: `GOMAXPROCS=3 go test ./internal/directory -run xxx -bench 'Server/write/batch=25$' -keys 200000 -benchtime 1000000x`.

| Build, each adding to the previous | µs |
| --- | --- |
| First design | 22.0, 22.5, 17.7 |
| Deferred records | 16.0, 16.8, 12.3 |
| Table writes of 256 KiB (this build also stores each entry's previous record hash) | 14.7, 14.7, 13.4 |
| Batched hashing | 12.2, 10.0, 12.8 |
| A shorter serial part, and huge pages | 12.5, 9.6, 12.4 |

With 1,000,000 keys compactions weigh more. One run each: 33.8 µs at first, 32.2 with deferred records, and 20.2 with the table writes too (a later and longer run).

Three servers under the mix over `stream` (`BenchmarkCluster`), without and with the first three changes, alternating: 36.4, 44.5, 43.5 against 37.3, 41.5, 40.8 µs per
operation. The store's figures predict a gain of about 2 µs, which is near the noise. That benchmark ends before one rotation, so it stores only a part of its records.

**Deferred records.** An entry holds the whole record, so the record need not be in the same commit. The state names the log size up to which the stored
records are complete. `Open` stores the records of the later entries and then checks every record against the state root as before, so a damaged entry
is still `ErrCorrupt`. Pruning past that size, a snapshot and a listing first store everything. Storing all records at once every 32 MiB would have been
simpler, but would stop the apply loop for an estimated 30 ms or more every 17 s.

*Wrong guess:* I expected this to remove most compaction bytes. Most of those are entries, which a compaction rewrites because their tables also hold records.

**Table writes of 256 KiB.** Pebble writes tables through a 4 KiB buffer. `dd` of 256 MiB took 0.41 s of system time in writes of 4 KiB, 0.15 s at 32 KiB,
0.10 s at 256 KiB and 0.06 to 0.07 s with `O_DIRECT`. So the first design's conclusion, that the cost follows bytes and not calls, was wrong for this kernel.
The same change raised `BytesPerSync` from 512 KiB to 4 MiB; the two were not measured apart.

**Batched hashing, removed again** because it was our own SHA-256 in assembly beside the standard library's; the parallel path is back. Sixteen 65-byte hashes take 0.91 µs with AVX-512 and 2.9 µs with the standard library's SHA instructions. The transposition is in Go and
is 40% of that; the assembly is only the compression function. No library fitted: `hashtree-bindings` hashes exactly 64 bytes, and a node has a prefix byte.
Wall time per update of the trie alone, 1M uniform keys, three alternating runs:

| Batch | Serial | 16 subtrees in parallel | Level by level | The same without AVX-512, one run |
| --- | --- | --- | --- | --- |
| 16 | 7.7, 6.4, 7.8 µs | 11.0, 12.1, 11.9 | 3.3, 4.2, 3.9 | 6.9 |
| 512 | 8.1, 9.8, 7.4 | 7.0, 5.7, 4.6 | 5.3, 3.2, 3.8 | 6.7 |

**The serial part of a large batch** limits the write rate, and was 55% of the apply goroutine at 40,000 writes a second. Authorization moved into the parallel
preparation, the record cache is updated beside the trie, and new log nodes are hashed once instead of twice. In batches of 400, three alternating runs:
CPU of the calling goroutine 7.3, 6.6, 6.7 µs per write before and 5.7, 5.3, 5.3 after; wall time 12.0, 9.7, 10.8 against 9.0, 8.7, 9.8. An earlier series
showed no gain in wall time (11.0, 11.7, 10.9 against 11.2, 12.1, 12.2). The three parts were not measured apart.

**Huge pages for the first chunks,** which hold all of 100,000 keys: a read took 731, 749, 754 ns before and 707, 676, 762 after. Inconclusive; kept because it removes a parameter.

### Not adopted

One run each, side by side, in batches of 25.

| Pebble setting | CPU per write | Bytes written | Why not |
| --- | --- | --- | --- |
| Value separation above 1 KiB, which keeps entries out of compactions | 17.1 against 20.2 µs | | It is marked experimental, and retention would depend on its garbage collection, which I did not test. It is the largest gain left: at 40,000 writes a second a replica writes 220 MB/s, Raft log included |
| `SpanPolicyFunc`, to end tables between entries and records | | | Flushes failed for ever with "output table has no keys" |
| The state's key after all others, so that a flushed table does not span the old entries | 17.9 against 18.5 µs | 10 against 11 GB | Within the noise |
| That, with 16 MiB tables on every level and a base level of 2 GiB | 17.2 against 18.5 µs | 9.2 against 11 GB | The 2 GB store then had one level fewer, which a real store would not |

## Reads beyond the record cache

With 2,500,000 Zipf keys and a 128 MiB cache, the ratio of 10,000,000 keys to the default, a read costs 7.0 µs instead of 0.7 to 1.7. Pebble's `Get` is 60% of that,
spread over the memtables, the iterators of each level, the block cache and `pread`, with no single large part. I changed nothing: `cache_bytes` removes the cost, at 416 bytes
per key with 256-byte values. Admitting a record only at its second miss would raise the hit ratio of the first-in, first-out ring; it was not built.

Sharing a hot key's proof among the reads of a tick was not built either. In the servers' profile the lookup is 1.4% and the proof's encoding 1.2%,
and a shared encoding must still be copied. The 2.3% of prefetching is cache misses on cold keys, which sharing does not avoid.

## A whole server with 100,000,000 keys

The result was 219.6 bytes a key; docs/performance.md has the command and the release's run. A server signs nothing alone, so `BenchmarkCapacity` runs three. They share their tables through
hard links, and start from an initial state, because the entries of 100,000,000 writes would need aggregators before retention could delete them.

**The first run was stopped** after the three replicas had opened, at 219 bytes a key: the disk was filling at 500 MB/s. The tables of a sorted load do not overlap,
so Pebble left up to 500 of them, 8 GB, in level 0, and the first writes made each replica rewrite them. A snapshot is sorted too. With
`L0CompactionFileThreshold` at 64 they move down without being rewritten. After a sorted load of 4 GB, 0.5 GB of random writes caused 5.6 GB of compaction output before and 1.4 GB after.
The first run signed all records, which took 7 minutes; the second signs the one in 100 that may be read.

**At `6470612`**, one run of 9 minutes on 16 cores, with 28 GB of disk at its peak: `go test ./internal/server -run '^$' -bench Capacity -benchtime 1x -timeout 0 -keys 100000000`.

| 100,000,000 keys | |
| --- | --- |
| Peak resident memory of the largest process, caches included | 221.2 bytes a key; 215.3 after a restart |
| Database on disk | 225 bytes a key |
| Loading the initial state | 323 s |
| Until three replicas that start together serve; one after SIGKILL | 75 s; 25 s |
