# A restart after a failed sync took unwritten data as durable

**Found by** an independent, model-run review of the code against its dependencies.

**Symptom.** One `fdatasync` failed on a thin-provisioned volume. The restarted node reported `held`, and after a remount it lacked saved values and its store was corrupt.

**Cause.** Linux marks the pages of a failed writeback as clean and keeps them readable. The next process read them, and its sync had nothing to write.

**Fix.** The commit log, the Raft log and the attestation archive write their last file back before they sync it. The archive also no longer creates the next file after a failed sync. A blob or a replaced file is synced under a temporary name, which a failure discards. Pebble rewrites its own log into tables when it opens; the test of `kvstore` confirms that, and passes without a change. The finder had tried `FADV_DONTNEED`, after which the read failed with EIO.

**Cost.** A start writes up to 64 MiB for each commit log, 16 MiB for the Raft log, and one epoch of attestations.

**Tests.** `TestFramesRecoveredAfterAFailedSyncAreDurable`, `TestEntriesRecoveredAfterAFailedSyncAreDurable` and `TestAttestationsRecoveredAfterAFailedSyncAreDurable`, on a disk that fails as Linux does.
