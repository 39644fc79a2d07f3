# A missing value blocked snapshots

Noticed with the availability certificates, and reproduced by an independent, model-run test.

**Cause.** A replica now applies a write before it has the large value, but the export of a snapshot or a history page still failed at the first missing one.
By the code, that could last: restored voters may load a replaced write with only its certificate, and no node has that value any more.

**Fix.** The exporter omits a missing or damaged value. The importer verifies its values after every snapshot, and fetches it from a peer or an aggregator.
`TestMissingBlobsBlockNeitherASnapshotNorItsBackfill` fails without that.
