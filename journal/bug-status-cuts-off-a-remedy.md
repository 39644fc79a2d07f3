# `status` cut off the remedy after a loss of all disks

**Found by** an independent, model-run test of the runbook.

**Symptom.** The voters started from empty disks on a log that the aggregators had pruned. `status` ended their reason at "otherwise bri", so it never named the migration. The runbook said that empty disks suffice.

**Cause.** The diagnosis bounds a node's untrusted text, and its 200 characters were fewer than the longest reasons.

**Fix.** The bound is 1,024 characters, and the runbook names the condition.

**Test.** `TestProblemHasTheWholeRemedyOfAServer`.
