# The documented replacement of a node failed after a migration

**Found by** independent, model-run tests of upgrades and of the data tools.

**Symptom.** A new aggregator audited the retired log while `status` showed no problem. A new server, and an aggregator without `initial-state.bin`, exited.

**Cause.** The steps named the first deployment's files and omitted that one, and the diagnosis ignored an aggregator's log.

**Fix.** An aggregator starts without the file, `status` counts one of another log as down, `configure` refuses it, and the steps name the successor's files.

**Cost.** A new server still needs the file.

**Tests.** `TestLongMigrationFromUnstartedSuccessor`, `TestLongRotationWaitsForVerdictsOfReusedAggregators`.
