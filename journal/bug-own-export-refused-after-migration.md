# A cluster refuses its own export after a migration

**Found by** an independent, model-run test of the restore fixes. The check of an export's head caused it.

**Symptom.** In a cluster that an earlier release created, `import` refuses an export of the previous log as "not known to be of this cluster".

**Cause.** Only the exported log's nodes can prove that the export's head is a prefix of the saved one, and they have been stopped.

**Still open.** No fix was tried. The successor has no hashes of the old log, and accepting the log ID alone would admit a namesake's export again. `--assume-unique-name` restores the export.

**Test.** `TestLongRestoreAcceptsExportOfPredecessorLog` is the expected failure.
