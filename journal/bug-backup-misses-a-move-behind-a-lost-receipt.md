# A restored backup reported an applied write as `failed`

**Found by** seed 200222 of the TypeScript outbox's model with write nonces. The Go core had the same fault.

**Symptom.** A client canceled a pending write on a restored store, and that succeeded, although the store's original had applied it.

**Cause.** A put was withdrawn, and the later ones moved down. The put then got an unconfirmed receipt, which moves nothing yet. A load allows for that move by the [receipt's version](bug-backup-fails-write-that-moved-up.md). But a migration had made the put pending again before the backup, so that had two pending writes with one version and no receipt. The original later moved the others up, to versions that the restored client did not search.

**Fix.** The last version that a loaded, unconditional write may hold is at least one above that of the pending write before it. Using the previous log's receipt instead would miss a backup from after the put is signed again.

**Cost.** A restarted client may search more versions before it reports a failure.

**Test.** `TestBackupFailsNoWriteThatMovedUpBehindALostReceipt`, whose trace the TypeScript outbox replays.
