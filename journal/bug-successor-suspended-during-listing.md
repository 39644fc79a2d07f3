# A successor's aggregators confirmed nothing until they had all values

**Found by** the project's own records, and traced by an independent, model-run review.

**Symptom.** Aggregators that started before a successor's servers stayed suspended for the whole download of the initial values.

**Cause.** They had reported the commitment missing, and that suspension ended only with the commitment's values.

**Fix.** It also ends while the values [arrive at the minimum rate](bug-slow-aggregator-links.md).

**Cost.** None known. A cosignature never promised values.

**Tests.** `TestCosigningResumesWhileValuesArrive`.
