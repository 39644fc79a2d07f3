# A wrong list of aggregators stopped the audit for good

**Found by** an independent, model-run test of leads from reading the code.

**Symptom.** `configure` took two validators as aggregators. No verdict followed, even after the original list was posted again.

**Cause.** The command only fetched `/healthz`. A correction began at a later epoch, and epochs are decided in order.

**Fix.** The command checks each new node's role, key and log, and that each group has a quorum. Under rules version 3 the owner can replace a configuration from its own first epoch, once that has stayed open for 3 epochs.
`configure` does so if that configuration lacks a quorum. The handover then comes from its predecessor.

**Cost.** The skipped configuration gives no handover. If it had a quorum for a time and then lost over f members, a view that only those held is lost. One that has closed an epoch cannot be skipped.

**Tests.** `TestNewNodesMustHaveTheirRoleKeyAndLog`, `TestCorrectionReplacesAggregatorsThatClosedNoEpoch` and `TestLongCorrectedListRestartsTheAudit`.
