# A cluster refused its own export after a migration

**Found by** an independent, model-run test of the restore fixes. The check of an export's head caused it.

**Symptom.** In a cluster that an earlier release created, `import` refused an export of the previous log as "not known to be of this cluster".

**Cause.** Only the exported log's nodes can prove that the export's head is a prefix of the saved one, and they have been stopped.

**Fix.** The check protects against a namesake's writes, and none is valid in a log with a [write nonce](bug-lost-write-replayed-on-successor.md). `import` skips it for such a log. A successor that an earlier release prepared has no nonce, so the refusal is right there.

**Cost.** The refusal of an export without a manifest now needs the validators.

**Test.** `TestLongRestoreAcceptsExportOfPredecessorLog`.
