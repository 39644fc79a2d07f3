# A provable conflict or refusal was an unknown outcome

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** Create-if-absent of a key whose first entry was pruned ended `superseded`. So did a revoked publisher's put of a key that had gained two versions.

**Cause.** Version 1 was signed without a read, and any three refusals counted as pruning.

**Fix.** Nothing is signed without a known version. An inspection asks `/v1/holder` before it gives up.

**Cost.** Create-if-absent takes a read, and so is not stored while no server answers.

**Tests.** `TestCreateIfAbsentIsAConflictAfterPruning`, `TestOutboxMatchesItsModel`.
