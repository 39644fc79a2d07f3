# A server with a missing or damaged large value stayed ready

**Found by** independent, model-run tests of the nodes' reports and of the servers' storage.

**How it showed.** A voter that started from a copy of a running directory answered 503 for a key for good, and was ready. While it led, no snapshot succeeded.

**Cause.** Nothing compared the references with the files, and nothing fetched a value a second time.

**Fix.** A replica reads every large value in the background, at its start and then for at most 1% of the time. That pass and every failed read queue the value, and it is fetched from a peer by its hash.
The replica is not ready before the first pass, or while a value is queued. It gives up a superseded value that every peer lacks, and a value that belongs in the bucket. Any other corruption that an export finds ends the process.

**Incomplete at first.** An independent, model-run review noted that no test showed a node verifying an imported snapshot, which can refer to a value that the bucket lacks. The new test failed:
the first pass had run on the empty store, so the importer was ready without the value until the next periodic one. Each import now starts a pass, and readiness waits for it as after a start.

**Rejected.** Exiting would cost the whole disk for one file.

**Cost.** After a start, readiness waits until the local large values are read. Requests do not. With a bucket, each pass makes one HEAD request per value.

**Tests.** `TestReplicaIsNotReadyUntilItHasFetchedAMissingValue`, `TestLeaderRepairsAValueThatItsSnapshotNeeds`, `TestImporterIsNotReadyWithoutAValueThatSnapshotAndBucketLack`.
