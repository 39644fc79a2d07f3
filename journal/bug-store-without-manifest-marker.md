# A store without its manifest marker was replaced by an almost empty one

**Found by** a model-written test that damages each kind of file in each role.

**Symptom.** After `marker.manifest.*` was deleted, a validator started, logged that it had caught up, and served none of the ledger's records for the 2 minutes of the test.

**Cause.** Pebble takes a directory without that marker as new. It deletes every table, but replays the write-ahead log, so the node has its latest state without the earlier data.

**Fix.** Every store refuses a directory that has tables and no marker, and leaves the tables.

**Cost.** None.

**Tests.** `TestStoreWithoutItsManifestMarkerIsRefusedAndKept`, `TestLongDiskFaultsInEveryRole`.
