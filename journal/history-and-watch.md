# A key's history, and watching a prefix

## Problem

A key was swapped and restored while its owner was offline, and nothing showed afterwards who had written what.

## History

A valid log has one entry for each version of a key, and a forced deletion names the version that it replaced. So inclusion proofs of consecutive versions under one confirmed head prove a complete history,
with the routes that already existed. Scanning the log would transfer 100 GB for each day. The cut-off cannot be proven, since a pruned entry leaves only its hash.

## Watch

| Option | Assessment (by argument) |
| --- | --- |
| The server filters by prefix | It could omit a change, and no proof covers a prefix |
| Poll a listing | Misses a swap that is undone between two polls, which is the case that matters |
| Read every entry and filter locally (chosen) | Complete, at about 1 MB a second under Woodvale's load |

The cursor is a frontier, not an index, so each page is verified as an extension of all earlier ones and as a prefix of a confirmed head.

## History from a mirror

A mirror pruned its entries like a node, and deleted a log once its successor was audited.

| Option | Assessment (by argument) |
| --- | --- |
| Never prune the store, and keep those of old logs | It keeps every superseded value, a listing replaces its content, and each old store needs its trie in memory |
| Keep the page files, and scan them | It answers while the mirror runs, but reads the whole history for one key |
| An archive of the pages without values, with an index by key (chosen) | One key costs a few page reads for each version. Pebble's lock means that the mirror must be stopped, as for an export |

The archive stores no tree. A node follows from the page that has its last leaf, because the page's proof has the frontier at its start. So each page is proven under the head of its range, as a node proves an entry under a confirmed head.
The heads are the mirror's own, which it compared with the ledger when it stored them.

Entries are archived and synced before their replay, since the other order leaves a gap after a crash. Whenever the archive ends before the store, as after a listing, a migration or an upgrade, it records every current record.
That one rule shows each gap in the versions. Without it, a key whose last writes are in a gap at the end of an old log would have no trace of them.

The unaudited end of a retired log is archived too, because a stolen key's writes are most likely there. The provider can put anything into it. So an entry with an invalid signature is omitted, and an unaudited entry closes a gap only if the successor starts with exactly that write.

Two mirrors followed one devnet through 150,000 writes of 50,000 short keys, once, on a busy machine. The archive took 27.6 MB, or 184 bytes for each write. That mirror used 7.6 s of CPU, against 6.1 s with `--without-history`.
`history` of a key with three versions took 0.3 s, including the opening of the store.
