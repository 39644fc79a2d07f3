# Retention and the start of a new node

**Decision.** A new replica loads a short snapshot that is verified against the audit, and copies the history in the background; it is ready only when that is complete. Entries after the last `consistent` verdict are never pruned.
The runs are of the first release. Its aggregators held no values and, after a listing, no old hashes; they now hold both ([aggregator-values.md](aggregator-values.md), [source-selection.md](source-selection.md)).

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

## Readiness while the history is copied

A replica was ready as soon as it served, and only the manual said to wait for `missing_entries`. Replacing each server in turn as soon as the
last was ready could lose the old hashes for good.

| Option | Result |
| --- | --- |
| Do not serve or vote until the history is complete | A week of entries takes hours, with one voter fewer. Not built |
| Change no voter until every new voter has the history | Replacing one dead voter would leave two of three for those hours. Not built |
| Refill from aggregators | They keep entries for an hour, without values, and one that started from a listing has no old hashes. Not built |
| **Not ready until complete; change voters only while most of the new ones are complete** | Chosen. One replacement is immediate, and a second waits |

Readiness now waits for the copy, so its speed matters. The pause after each page included the time of the fetch; it is now only that of verifying and storing.
For 247,000 entries on an idle devnet, alternating, the copy took 8.0, 3.5 and 3.3 s before and 2.4, 2.5 and 2.3 s after.

If every peer lacks the same part, waiting gains nothing and would block every later repair, so that counts as complete.
Each replica reports its state to the voters four times a second. The report also says whether it is loading a snapshot. Before, only the exporting
replica kept more Raft log, so a change of leader during a long transfer could force another snapshot.

## Verifying a replica's snapshot against the audit

A snapshot was checked against its own last entry, and then by a second replica. If that was the sender, a wrong disk confirmed its own copy:
with the check disabled, `TestWrongSnapshotIsNotLoaded` shows a cluster that signs a log with a forged write, and one that signs another branch.
The difficulty is that the audited state is up to 50 s older than any state that a server has.

| Option | Result |
| --- | --- |
| Load, follow the log, and serve once a verdict covers the snapshot | Exact, but costs up to 50 s, and needs an exception whenever the cluster cannot do without the replica: no verdict comes until two replicas sign. The exception is the one dangerous case. Not built |
| Keep a database snapshot from before each verdict | The sender pins a minute of compactions and Raft log at all times, and has none after a restart. Not built |
| Undo the later writes from their predecessors' entries | The predecessor is pruned for any key that was not written within the retention period. Not built |
| **Store the replaced record's hash in each entry, and undo with that** | Chosen. No wait, and it works with the ledger down. It costs 33 bytes an entry on a server, 8% of its disk |

The link is sent as separate frames without values, and is verified as a stream. Storing it as the log's tail would have put up to a million
entries with their values into the one batch that activates a snapshot.

With 1,000,000 keys and a link of 200,000 writes, in one run, the link added 47 MB to a snapshot of 475 MB, and the import from memory took 5.2 s instead of 2.4 s.
The export took 4 to 5 s either way, and the two overlap.

What stays unchecked: a record hash does not reveal its version, so a validly signed but outdated write after the `saved` head passes. So does any
valid alternative to those last seconds. Only the second replica's root covers them.

## Restart time

A killed replica with 10 million keys and a 6 GiB cache took 30 s to serve again under ten times the load. `Open` costs about 5 µs of CPU a key: a third in
Pebble's block reads, a third in SHA-256, and it runs on 16 shards at once. But each record was copied into the cache under one mutex, page faults included.
Now the mutex covers only the reservation.

| 2,500,000 keys of 256 bytes, 1.5 GiB cache, 8 cores, load average 120 | Three reopenings in a row |
| --- | --- |
| Before | 7.1, 5.0 and 4.9 s |
| After | 3.3, 2.5 and 2.2 s |

The two versions ran one after the other, not alternately, and the 10-million-key restart was not repeated. What remains is the hashing, which is the check
that a disk is intact, the Raft log's own load, and applying the writes that the replica missed.

## A convicted log

Entries after the last `consistent` verdict are never pruned, so a convicted log that takes writes grows without bound.

| Option | Result |
| --- | --- |
| Prune them after a longer period | Loses saved writes that only a migration can recover, exactly when the owner is slow |
| Aggregators stop replaying at a conviction or a size limit | A write can be saved after a conviction, and later cheats need the log as evidence |
| **Keep them; clients stop, and the owner retires the log** | Chosen. A full disk costs time but no data |

A second look kept this. A bound would not protect the auditors anyway: a provider that is not convicted can fill their disks too, by appending faster.
The real harm is a validator that shares the full disk, so the manual now asks for separate file systems.

## The proof of a pruned write

A receipt needs only log hashes. But `status KEY --version N` from another machine asked for the entry, and failed for any key that had not been
written within the retention period. Keeping each key's latest entry would have cost a second copy of every record. Instead the client reads the key and
waits until that read's tick, whose state root contains the record, is saved. That takes about 8 s and needs no storage.

## Runs

`tallyrod devnet --validators 4 --retention 2m` under `tallyrod load`, on a shared 32-core AMD EPYC VM: a 3-minute preload of 1,000,000 keys,
then 4,000 writes and 600 reads a second, 15 million entries in all. Each node was sampled every 30 s. Memory is the range of resident MiB
over the nodes of a role; disk is their mean MiB, with the peak in parentheses.

| Minutes | Server memory | Server disk | Aggregator memory | Aggregator disk | Validator memory | Validator disk |
| --- | --- | --- | --- | --- | --- | --- |
| 4 to 10 | 1,227 to 1,963 | 1,601 (2,028) | 541 to 813 | 1,079 (1,217) | 43 to 48 | 18 (18) |
| 10 to 20 | 1,349 to 1,780 | 1,669 (2,462) | 552 to 789 | 1,156 (1,301) | 48 to 53 | 18 (19) |
| 20 to 30 | 1,437 to 1,796 | 1,831 (2,609) | 554 to 795 | 1,240 (1,718) | 50 to 53 | 19 (19) |
| 30 to 40 | 1,552 to 1,803 | 1,870 (2,306) | 554 to 796 | 1,329 (1,760) | 51 to 52 | 19 (19) |
| 40 to 50 | 1,595 to 1,814 | 1,964 (2,170) | 554 to 797 | 1,381 (1,541) | 50 to 52 | 19 (19) |
| 50 to 60 | 1,622 to 2,173 | 2,068 (2,367) | 557 to 797 | 1,509 (1,728) | 51 to 52 | 19 (19) |

The hashes alone need 75 MiB per 10 minutes; a server's disk grew by about 95 and an aggregator's by about 85. The two peaks in server memory coincide with
sending a snapshot. The server with the least memory was still rising at the end, by 27 MiB in the last 10 minutes, toward the level of the others.

An empty node of each role was started twice during that hour:

| Log size | Snapshot | Replica serves | Replica has all history | Aggregator has caught up |
| --- | --- | --- | --- | --- |
| 1.9 million entries, on an overloaded machine | 418 MB | 8.6 s | 19.8 s | 19.5 s |
| 13.4 million entries | 417 MB | 6.4 s | 25.5 s | 17.5 s |

A first run ended after 19 minutes, when other work filled the machine's disk and one server exited with
"no space left on device". The second ran for the full hour. Neither showed a leak that needed a fix: Pebble reclaims the deleted ranges without a manual compaction.

On separate network namespaces, with `raft_log_bytes` at 2 MB and 1,500 writes a second, each of three servers was killed, paused and killed again for 10 s
in turn, and one was wiped. The servers loaded 6 snapshots. All 300,000 operations completed and were audited, the three returned identical
bytes for the first 256,000 entries, and a mirror replayed the whole log with its values. The checker failed G4 there only because the run
stopped one validator for good, so that it reported no later verdicts.
