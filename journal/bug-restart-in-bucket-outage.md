# An aggregator that restarted during an outage of its bucket did not count for `saved`

**Found in** the project's own records, as a cost of [bug-aggregator-claims-lost-values.md](bug-aggregator-claims-lost-values.md).

**Symptom.** The node reported neither `held` nor `ok` until the bucket answered, although the second release did. With over f such nodes nothing was saved.

**Cause.** Its first pass over the values ended at the first lookup that failed, and every report waited for that pass.

**Fix.** The node then verifies its local values alone. One that is not local counts as damaged unless its write is saved, so it is fetched again before the node first claims it.
A saved value is assumed to be in the bucket, as on a node that ran through the outage. Readiness still waits for the complete pass.

**Rejected.** A marker for each uploaded value would also reveal a saved value that was lost before its upload, but existing stores have none. Fetching every value again would copy the bucket.

**Cost.** Such a loss is found only when the bucket answers. With a silent bucket, reports start after one timeout of 20 s.

**Test.** `TestAggregatorThatRestartsInABucketOutageCountsForSaved`.
