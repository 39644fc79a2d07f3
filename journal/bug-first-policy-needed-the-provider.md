# A provider could prevent the first owner policy

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With the servers stopped, or on a convicted log, `owner apply` ended with "nothing was posted". A stolen first key then kept the power to replace every node, although the runbook's remedy is to set up a policy before the thief does.

**Cause.** A first policy needs entry format 2, and only the provider was asked for that. The check for a later policy already asked the aggregators.

**Fix.** `GetEntryFormat` asks a quorum of the aggregators first. An activation is never undone, so their answer of format 2 is final. For any other answer it asks the provider, as before.

**Remaining.** A log of format 1 still needs its provider, or a migration, to get format 2. While a log lacks one policy, no further one can be posted, because a migration can add only the ledger's latest.

**Test.** `TestLongFirstPolicyIsPostedWithoutTheProvider`, which also migrates under that policy.
