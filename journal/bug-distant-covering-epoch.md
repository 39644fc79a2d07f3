# One aggregator set the covering epoch

**Found by** a review of the project's own records, and reproduced by an independent, model-run test.

**Symptom.** With one aggregator paused, another acknowledged for epoch 1,000,000. Both SDKs reported the attestation as covered by that epoch, and its operations could never be proven.

**Cause.** An outlier that no other member replaced completed the quorum, whatever its epoch.

**Fix.** An outlier counts only up to one epoch above the acknowledgments' median, or above the median of a new boundary query. Otherwise the attestation goes to the ledger and is retried.
The first median alone would refuse honest quorums: members that have stored a retried attestation repeat its old epoch.

**Cost.** One more request in that case, and `NotCoveredError` while one member lies and another is silent. The liar can still add one epoch.

**Tests.** `TestOneAggregatorCannotSetTheCoveringEpoch`, `TestRetriedAttestationIsCoveredByTheCurrentEpoch`, and "one aggregator cannot set the covering epoch while another is silent" in TypeScript.
