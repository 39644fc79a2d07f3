# A wrong list of aggregators stopped the audit for good

**Found by** an independent, model-run test of leads from reading the code.

**Symptom.** `configure` took two validators as aggregators. No verdict followed, even after the original list was posted again.

**Cause.** The command only fetched `/healthz`. A correction began at a later epoch, and epochs are decided in order.

**Fix.** The command checks each new node's role, key and log, and that each group has a quorum. A list that still loses its quorum cannot be corrected, which is a known issue.

**Failed attempt.** A contract rule let the owner replace a configuration from its own first epoch, once that had stayed open for 3 epochs. An independent, model-run test of that rule had the skipped set confirm a write first.
After the correction a confirmed read returned the replaced key, every epoch was `consistent`, and `migrate` could not recover a saved write. That is worse than the stall, so the rule was removed.
A safe rule needs a final record that the set has started, before which its members sign nothing; only a set without that record could be skipped.

**Cost.** New nodes must run before they are listed.

**Tests.** `TestNewNodesMustHaveTheirRoleKeyAndLog`, `TestCorrectionCannotSkipAggregatorsThatClosedNoEpoch`. `TestCorrectedListRestartsTheAudit` is an expected failure.
