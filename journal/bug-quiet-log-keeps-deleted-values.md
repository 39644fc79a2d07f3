# A quiet log keeps a deleted value on disk

**Symptom.** With a retention of 5 s, all seven nodes still had a deleted value after two minutes.

**Cause.** Entries expire by age, but their bytes are freed by volume. A test reproduces the result for the commit log; the list is from reading the code.

1. Pruning never deletes the commit log's active file, which ends at 64 MiB.
2. A start recomputes the last tile's hashes from its entries, so up to 256 entries stay, and with them their file.
3. Pebble drops a deleted record only in a compaction, which needs further writes.
4. A server keeps at least 128 MiB of its Raft log.

**Fix.** Each cause has its own rule, and `TestIdleClusterRemovesADeletedValueFromEveryFile` or `TestPruneOfAQuietLogRemovesADeletedValueFromDisk` fails without any one of them.

| Cause | Rule | Rejected |
| --- | --- | --- |
| 1 | A prune that leaves only the active file starts a new one. A quiet log then has two files, and a value stays for up to two retention periods | A new file at every prune: 1,008 files in the default 7 days, each with 256 KiB of zeros |
| 2 | An idle leader appends one tick a minute, so the last tile changes within 256 minutes and pruning goes on | Copying the last tile without its pruned values: a replica that imports a snapshot treats those entries as retained. Filling the tile at once: the ticks would share the value's file and keep it |
| 3 | That prune also compacts the key ranges that hold values, for at most about 2% of the time | A full compaction, which rewrites all log hashes |
| 4 | The Raft log seals a segment at half the retention, and removes it one retention later | |

An idle log therefore grows by 1,440 ticks a day. On a log that fills a 64 MiB file within its retention, nothing changes, and Pebble's own compactions remove replaced records.
The bounds are derived from these rules. The tests run with a retention of 1 s and a tick every 5 ms.
