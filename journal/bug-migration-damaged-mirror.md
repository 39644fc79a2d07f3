# With a damaged value in the mirror, `migrate` retired the log and then failed

**Found by** an independent, model-run test of situations from public bug reports.

**Symptom.** One zeroed file of the mirror's `blobs/` made every run fail after the retirement, although all nodes had the value.

**Cause.** The trial checked only the values of later writes, and the store's values had no second source.

**Fix.** The trial reads every value, and fetches an unreadable one like any missing one.

**Cost.** Every value is read once more before the retirement and once more after it.

**Tests.** `TestLongMigrationReplacesDamagedValueOfMirror`.
