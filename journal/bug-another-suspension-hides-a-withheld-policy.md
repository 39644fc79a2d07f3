# A mirror's export had the later writes of a replaced owner key

**Found by** an independent, model-run test of the runbook.

**Symptom.** Servers with `signs_unconfirmed` were cut off from the auditors. The owner replaced the stolen online key, and the thief wrote 3 s after the policy was final. The mirror reached all four aggregators, but its offline export exited 0 with that write. `status` never mentioned the policy.

**Cause.** The mirror looked for the suspension `policy_withheld`. An aggregator reports one suspension, and every other cause takes precedence: here `missing_view`, and on a convicted log always `evidence`.

**Fix.** An aggregator's status has the field `policy_suspension`, which no other cause hides, as `withheld_key` already was for deletions. The mirror and `status` read that.

**Cost.** Only a cosigning quorum clears the mirror's finding. So on a convicted log, a policy that the servers store over a second late can leave the export needing `--allow-incomplete`.

**Tests.** `TestStatusShowsAWithheldPolicyBehindAnotherSuspension` and `TestTrustedSizeFollowsTheMembers`.
