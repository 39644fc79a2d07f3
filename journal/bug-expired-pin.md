# Large writes were refused while a replica was empty

**Found by** an independent, model-run test of the servers' storage.

**How it showed.** With over 1,048,576 entries, every write above 32 KiB failed until an empty replica had loaded its snapshot.

**Cause.** A pin expires that many entries after the replica's own size, and the reference takes the earliest expiry. The empty replica's had passed already, yet counted as a success.

**Fix.** A pin with less than half of its lifetime left counts as a failure, so the value goes through the Raft log.

**Cost.** Large values delay other requests meanwhile, as when a replica is down.

**Test.** `TestLongLogTakesLargeWritesBesideAnEmptyReplica`.
