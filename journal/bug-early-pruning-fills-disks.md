# Early pruning filled the aggregators' disks, and they could not restart

**Found by** an independent, model-run test of the core on small file systems.

**Symptom.** A publisher put 30,000-byte values until the aggregators reported low space, with 149 of 400 MiB free, and stopped. 90 s later all four had no free space and exited, and exited again at each start.

**Cause.** A current record stays in the commit log until a rotation copies it to a table. `Prune` copied all of them into one table before it deleted any file, and never looked at the free space. The partial table survived the crash and kept the disk full.
The forced compaction of a quiet log then rewrote all records at once, with the same effect. Servers ran the same code, and had no reserve at all.

**Fix.** [Every way of freeing space works in bounded steps](freeing-space.md), and a start deletes the partial table first.

**Cost.** One `statfs` for each step of the rotation and each 256 KiB of a compaction, and 50 a second on a server. Each server and aggregator holds 32 MiB of ballast.

**Tests.** `TestPruneOfALowDiskStaysWithinTheReserve`, `TestStepsOfAPruneKeepTheSavedAndTheLatestState`, `TestStoreOpensOnADiskThatAnInterruptedPruneHasFilled`, `TestReplicaWithAFullDiskServesItsStoredLogAndRejoins`, `TestBallastIsReleasedOnlyOnAFullDiskAndReturnsOnlyWithRoom`.
