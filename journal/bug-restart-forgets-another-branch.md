# A restart leaves an omitted head without a verdict

**Found by** an independent, model-run test of the audit.

**How it showed.** A provider omitted a head that two members had cosigned, and moved a third from another branch to theirs. With the fourth silent and one of the two restarted, the epoch had no verdict.

**Cause.** Only a signed proposal of the other branch lets the two report the omission, and they kept it only in memory. [Bounding followed reports](bug-overdue-reports-outlive-the-omission.md) made that worse, because an earlier report no longer stands in for it.

**Fix.** The member that left the branch [stores its proposal and keeps showing it](withheld-checkpoints.md#a-member-that-leaves-the-other-branch).

**Test.** `TestOmittedHeadIsOverdueAfterAReplacedBranchAndARestart`.

**Cost.** An optional field of about 100 bytes in the stored suspension.
