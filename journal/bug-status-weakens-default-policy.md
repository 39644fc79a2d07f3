# `status KEY` printed unconfirmed results by default

**Found by** the project's own review.

**Symptom.** Without a quorum of aggregators, it reported a key's current version from an unconfirmed read.

**Cause.** The command sets `ContinueAfterViolation`, which makes `wait` the default policy.

**Fix.** Unless the user chooses a policy, it uses `require`, and `wait` only after a violation.

**Cost.** Without that quorum it fails, as `get` does.

**Tests.** `TestLongWriteStatusNeedsAConfirmationByDefault`.
