# A copy of an open Node.js state is refused as damaged

**Found by** an independent, model-run test of the SDK fixes. The check of a state after a crash caused it.

**Symptom.** `openClient` refused file-by-file backups of a running client's state directory, so their pending writes were unavailable.

**Cause.** Each commit wrote its number to the `checksum` file, as a lower bound. A copy that reads LevelDB's log before that file has a bound above its last commit.

**Fix.** The number of the last commit is stored with the inode and creation time of the lock file, and applies only to that directory. A copy must have the commits up to the last open or close, and the right checksum.

**Rejected on paper.** Dropping the bound: damage to the end of the log after a crash would go undetected again.

**Cost.** A copy of an open or crashed state whose log then loses its end opens as an earlier state. A truncated copy has the same bytes as a valid one that was made during a commit. A copy that spans an open or a close can still be refused. `close` has one more synchronous write.

**Tests.** The three tests of copies in `directory-store.test.ts`. The last is the expected failure for that cost.
