# A server kept running after a failed write of its Raft log

**Found by** `TestLongDiskFaultsInEveryRole`, in one run on a busy machine.

**Symptom.** A server still served 5 s after an injected `EIO` in the `fdatasync` of its Raft log, instead of exiting.

**Cause.** The Raft loops had their own error group, which returned an error only after the apply loop had ended. That loop waits for the fetch of a value and for the replacement of an outdated store, and neither used the group's context.
A fetch delayed the exit without limit. A replacement returned `ErrStoreReplaced` first, so the server restarted within its process and dropped the disk error, as it dropped any error from closing its files.
The failed append was never acknowledged, and a restart rewrites the last segment, so no data was lost.

The failed run left no log. Only the replacement fits it, because a server is not ready during a fetch; that path was found by reading and was not reproduced.

**Fix.** The Raft loops run in the replica's error group, so their first error stops every task. A replaced store restarts the replica only if it stopped and closed without an error.

**Cost.** None.

**Tests.** `TestRaftLogErrorDuringAFetchStopsTheReplica`. `TestOutdatedVotersContinueFromANewerDisk` covers a replacement without a disk error.
