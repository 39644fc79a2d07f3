# An export that changes during its import restores unchecked

**Found by** an independent, model-run test of the restore fixes.

**Symptom.** An export was overwritten while `import --digest` waited for the validators. The command exited 0 and restored the other export's value. With `--key-count 10`, it exited 0 after 4 keys.

**Cause.** Only the first read was compared with the digest and the count. The comparison and the writes read the input again.

**Fix.** The source keeps the sorted record hashes of an export, and each later read of a value must match one before it is written. A hash chain over the keys detects a missing or repeated key at the end of each pass.

**Cost.** The 32 bytes per key stay in memory until the import ends. Each pass computes two more hashes per key.

**Test.** `TestExportThatChangesAfterItsCheckIsRefused`.
