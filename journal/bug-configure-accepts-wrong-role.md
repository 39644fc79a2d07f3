# A wrong list of aggregators stopped the audit for good

**Found by** an independent, model-run test of leads from reading the code.

**Symptom.** `configure` took two validators as aggregators. No verdict followed, even after the original list was posted again.

**Cause.** The command only fetched `/healthz`. A correction began at a later epoch, and epochs are decided in order.

**Fix.** The command checks each new node's role, key and log, and that each group has a quorum.

Under rules version 3 a configuration also has to *start*: a quorum of each group reports to the ledger, and no member acknowledges or cosigns before that is final.
Until the start the owner may replace the configuration from its own first epoch. The ledger orders the start and the correction, so a skipped set has signed nothing, and the last working set hands over instead.
Configurations from earlier rules count as started. Two later fixes cover [a pause of finality](bug-takeover-needs-finality.md) and [members that stay](bug-lost-member-counts-as-started.md).

**Failed attempt.** A contract rule let the owner replace a configuration from its own first epoch, once that had stayed open for 3 epochs. An independent, model-run test of that rule had the skipped set confirm a write first.
After the correction a confirmed read returned the replaced key, every epoch was `consistent`, and `migrate` could not recover a saved write. That is worse than the stall, so the rule was removed.

**Rejected.** Scheduling a list only after its members have reported would repeat the command's check, and leave the same time in which they can fail. They therefore report as late as possible, k + 12 blocks before they take over.

**Limits.** A set that loses its quorum after its start is like any set in force that does: it may have confirmed writes, so only its keys or a migration help.

**Cost.** New nodes must run before they are listed. After a correction they resume with the first `consistent` verdict.

**Tests.** `TestNewNodesMustHaveTheirRoleKeyAndLog`, `TestCorrectedListRestartsTheAudit`, `TestLongCorrectedListRestoresConfirmationsAndVerdicts`, `TestCorrectedListKeepsTheViewsOfTheLastWorkingGroup`,
`TestNewAggregatorsSignNothingBeforeTheirStartIsFinal`, `TestConfigurationSavesNothingBeforeItsStart`, `TestStartDelaysNoHandover`, `TestCorrectionCannotSkipAggregatorsOfEarlierRules`.
`TestCorrectionCannotSkipAggregatorsThatClosedNoEpoch` now has the set report its start, and `TestNewAggregatorsTakeOver` expects its first acknowledgment after that.
