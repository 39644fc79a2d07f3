# A reordered export of version 1 keeps its digest and undoes deletions

**Found by** an independent, model-run test of the restore fixes.

**Symptom.** `import --digest` of a JSON Lines export of version 1 with its lines reversed exited 0 and brought back a deleted key.

**Cause.** Without a registration, such a file is recognized by the order of its lines, which the digest does not cover. It counted as plain input, which overwrites newer writes.

**Fix.** With `--digest`, the input always counts as an export. Without it, the reordered file is still plain input.

**Cost.** None.

**Test.** `TestReorderedExportWithItsDigestIsAnExport`.
