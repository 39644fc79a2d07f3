# Retention and the start of a new node

## Problem

At 4,000 writes a second the log gains 354 million entries a day. Every node must delete most of that, and a new node must start without it.

## A replica's snapshot

The first snapshot was the whole database: records, every retained entry and every log hash. Tests with minutes of history never showed
the problem; working out the bytes per day did. The snapshot grows by 156 GB a day for the first week, and by 11 GB a day for ever. The leader
keeps at most 1 GiB of Raft log for a follower that is loading one, which is about 10 minutes of writes. At an assumed 250 MB/s, a
replica that fell behind after the first day could never have caught up.

| Option | Result |
| --- | --- |
| Copy the history first, then a short snapshot | Converges, but a replica is out of service for hours. Not built |
| Start from the log's frontier, as an aggregator does | A server must prove any old view that a client brings. After three replacements, none could. Not built |
| A short snapshot, then copy the history in the background | The first plan. It was dropped before any code: an import deleted the replica's old data, so three replicas that each lagged for two minutes in turn would have deleted all three copies of the history |
| **The same, but the replica keeps its log and records the gap** | Chosen. Entries and tiles have a keyspace that outlasts an import |

Details that the design needed:

- A gap owns the tiles whose last leaf is in it. Whoever applied that leaf has the tile, and copying from new to old brings each parent before its children.
- The sender does not verify tiles. Its own gap may hide their parents, and two replicas could then wait for each other.
- Gaps are a list and are never merged. Copying over a range that is present could replace a segment with a shorter one that has the same key.

`TestReplicasThatLagInTurnLoseNoHistory` covers the case that ended the first plan. The old snapshot was not timed on a large log, so there is no before and after.

## A convicted log

Entries after the last `consistent` verdict are never pruned, so a convicted log that takes writes grows without bound.

| Option | Result |
| --- | --- |
| Prune them after a longer period | Loses saved writes that only a migration can recover, exactly when the owner is slow |
| Aggregators stop replaying at a conviction or a size limit | A write can be saved after a conviction, and later cheats need the log as evidence |
| **Keep them; clients stop, and the owner retires the log** | Chosen. A full disk costs time but no data |

## The proof of a pruned write

A receipt needs only log hashes. But `status KEY --version N` from another machine asked for the entry, and failed for any key that had not been
written within the retention period. Keeping each key's latest entry would have cost a second copy of every record. Instead the client reads the key and
waits until that read's tick, whose state root contains the record, is saved. That takes about 8 s and needs no storage.

## Runs

docs/storage.md has the hour's figures. A first run ended after 19 minutes, when other work filled the machine's disk and one server exited with
"no space left on device". The second ran for the full hour. Neither showed a leak that needed a fix: Pebble reclaims the deleted ranges without a manual compaction.

On separate network namespaces, with `raft_log_bytes` at 2 MB and 1,500 writes a second, each of three servers was killed, paused and killed again for 10 s
in turn, and one was wiped. The servers loaded 6 snapshots. All 300,000 operations completed and were audited, the three returned identical
bytes for the first 256,000 entries, and a mirror replayed the whole log with its values. The checker failed G4 there only because the run
stopped one validator for good, so that it reported no later verdicts.
