# Commands said that `pending cancel` stops a forced deletion

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Each command after a forced deletion printed that `pending cancel` stops it. The cancellation was refused, and the deletion applied.

**Cause.** Every pending write got the same advice.

**Fix.** A deletion's advice names the condition. It does so before the forcing too, since any later run may force it.

**Test.** `TestReportPromisesNoCancellationOfADeletion`.
