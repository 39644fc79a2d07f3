# The smaller of two backups started the new cluster

**Found by** an independent, model-run test of the runbook on real processes.

**Symptom.** Of five voters, three had been replaced since the backups of the other two. If the larger backup started 2 s after the others, the smaller one [started the cluster](bug-backups-of-replaced-voters.md). It could not supersede the larger one, and nobody served.

**Cause.** A replica answers recovery queries before its first tick has set the size of its store, and that 0 was compared as a size.

**Fix.** The answer has a new field, `HoldsSignedEntries`, which is set together with the size. No store starts a cluster until every configured voter with a store has sent it. A voter with `signs_unconfirmed`, or of an earlier release, therefore prevents the start too.

Withholding all answers until the first tick would also work, but delays every start.

**Test.** The case "peer has no AuditState yet" of `TestOnlyOneStoreStartsAClusterAndOnlyWithoutRisk`.
