# A copy of an open Node.js state is refused as damaged

**Found by** an independent, model-run test of the SDK fixes. The check of a state after a crash caused it.

**Symptom.** `openClient` refused file-by-file backups of a running client's state directory, so their pending writes were unavailable.

**Cause.** Each commit wrote its number to the `checksum` file, as a lower bound. A copy that reads LevelDB's log before that file has a bound above its last commit.

**Fix.** The number of the last commit is stored with the inode and creation time of the lock file, and applies only to that directory. A copy must have the commits up to the last open or close, and the right checksum.

**Rejected on paper.** Dropping the bound: damage to the end of the log after a crash would go undetected again.

**Cost.** A copy of an open or crashed state whose log then loses its end opens as an earlier state. A truncated copy has the same bytes as a valid one that was made during a commit. A copy that spans an open or a close can still be refused. `close` has one more synchronous write.

**Tests.** The three tests of copies in `directory-store.test.ts`.

## The truncated copy opened without a report

**Cause.** The store ignored the number of the last commit in a copy.

**Fix.** It cannot refuse such a copy, whose bytes equal those of a valid backup. Either one does lack commits of its original, so the client reports their number as `not_found`, to `onError` or else to the console.

**Cost.** An undamaged backup that overlapped a commit gets the same report, once. The missing commits are not recovered.

**Test.** "a truncated copy of a crashed directory reports its missing commits". It replaces an expected failure that demanded a refusal, which contradicted the test of the valid backup.
