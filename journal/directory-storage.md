# Storage of the log and the state trie

## Problem

A server answers 60,000 to 600,000 reads a second, each with a trie proof, a record, a value and log nodes, and a Pebble `Get` costs
over 10 µs. So a read must not touch Pebble. The trie must also hold 100,000,000 keys in under 250 bytes each, which the Go heap's
default headroom would double.

## Design

| Part | Choice | Reason |
| --- | --- | --- |
| Trie | Arenas mapped outside the Go heap, with huge pages after the first chunk. A node's child references (8 bytes) and child hashes (64 bytes) are in separate arrays | No collector headroom or scanning. A descent chases only the dense array. 1.44 nodes of 72 bytes and a leaf of 96 bytes make 200 bytes per key |
| Record cache | One ring buffer; the trie leaf holds the slot's offset; an update overwrites its slot if the value fits | No second index and no lock of its own on a hit. A reader that misses queues the record for the writer |
| Pebble keys | One per written key, one per 16 KiB of entries, one per 256 log hashes, one for the state | A key written twice in a batch is stored once |
| Log hashes | Bottom rows of 256-hash tiles on disk, 32 bytes per entry. The latest 4,096 tiles of each level stay expanded in memory | No lock for recent nodes. A tile from disk is checked against its parent |
| `FindWrite` | Each entry links the key's previous write, and its latest version that is a multiple of 64 | No index key per write; at most gap/64 + 64 steps |
| Invalid entry | Apply the page to the trie, compare roots, undo on a mismatch, apply the valid prefix | Valid pages keep the parallel path |
| Bootstrap, import | Fill a second keyspace, verify it as `Open` does, switch with one commit | A failed or interrupted load leaves the old content |

## Figures

Shared 32-core AMD EPYC VM with a load average of 3 to 26 from other work. Single runs unless a range is given; repeats differed by 20% or more.

```
go test ./internal/directory/trie -run xxx -bench Trie -keys N
go test ./internal/directory -run xxx -bench 'Server|Replay' -keys N
go test ./internal/directory -run xxx -bench Memory -benchtime 1x -keys N -value-bytes 0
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
The whole-store run at 100M keys was stopped after about 3 minutes, because its rate implied 25 minutes or more. It has not been measured.

## What was tried

**Parallel subtrees** (table in state-root-frequency.md). They lose 30 to 40% at 16 writes, gain 25 to 45% of wall time at 128 and are 2 to
4 times faster from 512. The threshold is 512, so that ordinary batches do not pay for 16 goroutines.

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

## Remaining headroom

Writes are about three times the cost of their trie update; the rest is mostly Pebble. Neither of these has been built:

- Store records lazily. The leaf already links the entry that holds the record and value, so records could be written every few million
  entries, sorted and deduplicated, and `Open` could replay the tail. That removes the random memtable insert and most compaction bytes.
- Hash a batch level by level. The nodes of one level are independent across entries, even with a root per entry, which suits multi-buffer SHA-256.
