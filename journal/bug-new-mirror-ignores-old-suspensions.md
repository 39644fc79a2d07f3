# A mirror missed a withheld policy at aggregators of the previous release

**Found by** an independent, model-run reading of [the change that added `policy_suspension`](bug-another-suspension-hides-a-withheld-policy.md). It was not run on real processes.

**Symptom.** During an upgrade, a new mirror counted an old aggregator as cosigning while that reported `policy_withheld`. An offline export could then have the writes of a replaced key.

**Cause.** The mirror read only the new field, which the previous release does not send.

**Fix.** It reads both fields.

**Test.** The last step of `TestTrustedSizeFollowsTheMembers`.
