# A restore during a slow replay split the log

**Found by** an [independent, model-run test](final-check-0.4.md), in a run during which other programs stalled the machine's disk.

**Symptom.** All voters returned to old disks. They loaded the members' entries up to size 2,079 and served. Two seconds later they reported a split log and asked for a migration. No result was wrong, but nothing was confirmed again.

**Cause.** The members still had queued pages of the killed leader, more than 15 s after its end. A comparison reported only the replayed size, so a pause between two syncs looked like the end of the log. All four members then replayed up to size 2,172, while the voters had sequenced other entries.
The cause is inferred from the nodes' logs and final states. The simulator's members have no such queue in their comparisons.

**Fix.** If a member's queued pages go beyond the replica's log, it reports the size after them. The voters then neither count its log as contained nor stop loading. A member that overstates its size was already tolerated, so the core is unchanged, and a restart without a restore waits for nothing new.

**Rejected.** Calling such a member not recovered. Two recovered members suffice if all four logs are contained, so the other two could still have left the branch.

**Remaining.** A page that reaches a member only after the voters serve could still split the log, as could one that follows a gap. [A fence](bug-late-page-splits-the-log.md) has since closed both.

**Test.** `TestComparisonIncludesEntriesThatWaitForTheirReplay`. The stall itself was not reproduced on processes.
