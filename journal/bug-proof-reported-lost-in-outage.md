# `ProveOperation` called a proof lost while its aggregator was only down

**Found by** an independent, model-run test of the clients and connectors, by reading.

**Symptom.** In a test with mock nodes, it returned `ErrNotFound` and said that the aggregators no longer retain the attestations.

**Cause.** The call ends once most nodes have refused, but a verdict may list only one bundle with the attestation.

**Fix.** It returns `ErrUnavailable` unless every known aggregator that acknowledged the attestation says that it has no proof.

**Cost.** An expired proof also gives `ErrUnavailable` while one of them is down.

**Tests.** `TestProofIsNotReportedLostWhileItsAggregatorIsDown`.
