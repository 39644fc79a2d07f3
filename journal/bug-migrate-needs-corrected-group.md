# After a correction, `migrate` needed the group that never started

**Found by** an independent, model-run test of the aggregators' handover.

**Symptom.** New aggregators never started, and the owner corrected the list. Until the next consistent verdict, `migrate` failed for lack of their quorum. After a conviction no such verdict follows.

**Cause.** `FetchConfigurations` returned every configuration since the last consistent verdict, also corrected ones.

**Fix.** It omits a configuration unless its first epoch is below that of every later one. The contract allows that order only for a correction, which requires that the replaced configurations have signed nothing.

**Cost.** None.

**Tests.** `TestOnlyCorrectedConfigurationsAreOmitted`.
