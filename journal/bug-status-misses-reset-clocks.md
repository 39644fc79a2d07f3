# `status` showed no problem while reset clocks stalled the ledger

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The clocks of 2 of 4 validators were set before the ledger's start. Finality stopped, but 4 of 10 runs of `status` listed no problem, and none named a clock.

**Cause.** Such a clock shows slot 0, which the diagnosis took for a release that reports no clock. Those validators' slots stand still, so they find their tips recent, and the observer can get its tip from them.

**Fix.** Slot 0 counts as a clock before the start if the validator executes rules that only later releases have. `status` names those validators, and reports a stall if the others are no quorum.

**Test.** Two cases of `TestDiagnosisNamesTheCause`.
