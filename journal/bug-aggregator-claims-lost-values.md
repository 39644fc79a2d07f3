# An aggregator claimed values that its disk had lost

**Found by** an independent, model-run test of situations from public bug reports.

**Symptom.** With a missing or zeroed blob, without its value database, or after a start from a copy of a running node, an aggregator was ready, reported `ok` and never fetched the values.

**Cause.** Its state was three counters, which survive the loss of the files. Failed reads only went to their callers.

**Fix.** A background pass hashes each blob, reads the journal and compares the records with the log's, at the start and then periodically. A failed read checks its blob at once.
Damaged blobs are fetched singly, and missing records by a new listing. The node serves its other values meanwhile, so nodes with different damage repair each other.

The first version withheld `held` for any damaged value. A test then hung on one that an unsaved write had replaced and that no source kept. Damage now blocks only the states in which the value is current.

**Cost.** Each start reads all values before the node is ready or reports `held`. Later passes run at most 1% of the time. With object storage a pass looks up each object but does not read it, and readiness [needs the bucket](bug-restart-in-bucket-outage.md).

**Tests.** `TestDamagedValuesAreFetchedAgain`, `TestHoldersWithDifferentDamageRepairEachOther`, `TestFailedReadStartsARepair`, `TestValueThatTheBucketLostIsFetchedAgain` and `TestNodeWithoutAValueIsNotReadyAndSavesNothing`.
