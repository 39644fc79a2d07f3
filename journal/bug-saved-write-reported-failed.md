# With honest nodes, a saved write was reported as failed

**Found by** an independent, model-run test of recorded client histories.

**Symptom.** `WaitForWrite` returned `ErrConflict` for a saved write that had been renumbered. `status KEY` printed the state of an earlier failed write of that version. A store from a backup failed writes that had applied.

**Cause.** A write that had left the outbox was looked up by its version, and another operation ID there counted as a failure. The stored flag "never sent" was trusted although a backup may predate the send.

**Fix.** The outbox archives 4,096 outcomes by operation ID, and a write that is in neither gives an unknown outcome. `GetWriteStatus` prefers the log's holder to an own failed write. A restored write whose entry is pruned is `superseded`.

**Cost.** New flags in the stored write.

**Tests.** `TestRenumberedWriteIsFoundAfterItHasLeftTheOutbox`, `TestStoreFromABackupFailsNoAppliedWrite`.
