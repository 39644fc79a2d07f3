# An aggregator never deleted the data of earlier logs

**Found by** an independent, model-run test of situations from public bug reports.

**Symptom.** Each migration left a full copy of the values in `generation-N/`.

**Cause.** Nothing read or deleted those directories.

**Fix.** Retention deletes them once the node is ready and the successor has a saved head under a `consistent` verdict.

**Cost.** The old log's attestations and unsaved entries go with them.

**Tests.** `TestEarlierGenerationsAreDeletedOnlyOnceTheSuccessorIsHeld`.
