# An empty aggregator of a convicted log was ready

**Found by** an independent, model-run test of leads from reading the code.

**Symptom.** An operator who replaced the disks in turn, each after `/readyz` returned 200, destroyed saved values.

**Cause.** Readiness skipped its check after a conviction, because the server might never provide the data. It was also never withdrawn.

**Fix.** Readiness is computed at each tick from the saved head, the hashes and the values, without exceptions.

**Cost.** A node is not ready while it trails the final saved head, and stays so if no source has a saved value or if it has replayed another branch.

**Tests.** `TestEmptyNodeOfAConvictedLogIsNotReadyWithoutSavedValues`.
