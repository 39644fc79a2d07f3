# A quiet log keeps a deleted value on disk

**Symptom.** With a retention of 5 s, all seven nodes still had a deleted value after two minutes.

**Cause.** Entries expire by age, but their bytes are freed by volume. A test reproduces the result for the commit log; the list is from reading the code.

1. Pruning never deletes the commit log's active file, which ends at 64 MiB.
2. A start recomputes the last tile's hashes from its entries, so up to 256 entries stay, and with them their file.
3. Pebble drops a deleted record only in a compaction, which needs further writes.
4. A server keeps at least 128 MiB of its Raft log.

**Open.** Sealing the active file by age removes only the first cause. Erasure by a deadline also needs the partial tile's hashes in the database, a forced compaction, and an age limit on the Raft log.

**Test.** `TestPruneOfAQuietLogRemovesADeletedValueFromDisk`, an expected failure.
