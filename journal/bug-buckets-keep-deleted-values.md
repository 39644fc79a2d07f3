# An aggregator's bucket kept every replaced or deleted large value

**Found by** an independent, model-run review of the code, and then shown on processes.

**Symptom.** After ten puts of 512 KiB to one key and its deletion, under a cap of 1 MiB, each aggregator's bucket had 5 MiB for good. So any publisher could grow the auditors' storage without limit.

**Cause.** Aggregators used the servers' code, which [deletes nothing](object-storage.md) because archives refer to replaced values.

| Option | Assessment |
| --- | --- |
| Delete under the existing names | Two aggregators that were given one bucket and prefix would delete each other's only copies |
| A marker object that names the bucket's only user | A node of an earlier release writes none |
| Names with the node's key, the ledger and the generation (chosen) | No other node can have an object there. Objects of earlier releases are still read, and stay |

**Fix.** What the store deletes from the disk is also deleted from the bucket, if the store still finds it unused then. So are staged values that never applied, and an earlier log's values once its successor is `consistent`. A daily listing finds what a crash or a lost disk has left. A node that is not ready deletes nothing, because it may need what its previous disk had uploaded.

**The race.** A write may need the same bytes between the check and the deletion, and find the object present. So the hash is marked before the check, and a marked object counts as absent. The mark lasts 15 minutes, for which S3 accepts a signed request, and the new copy stays on the disk meanwhile. A restart forgets the marks; the periodic verification would then fetch a lost value from a peer.

The servers share their objects, and so [need a name for each write](bug-servers-bucket-keeps-deleted-values.md).

**Cost.** The permission `s3:DeleteObject`. A second request for each value of an earlier release.

**Tests.** `TestReplacedValueLeavesTheBucket`, and the cases `own-values` and `deletion-race` of `TestSeaweedFS`.
