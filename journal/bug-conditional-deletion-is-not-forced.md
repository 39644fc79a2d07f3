# A provider could refuse a conditional deletion

**Found by** a model-run review of the project's own records.

**Symptom.** A deletion with an expected version was never forced, so a provider could serve the key in `consistent` epochs. Neither was one that the client's own put followed within 3 s.

**Cause.** A copy that skips versions replaces any chain of puts, so it cannot keep a condition. A later put ended the enforcer, because nothing else kept the two in order.

**Fix.** A conditional deletion gets a copy whose version and limit are the expected version plus 1. The transition rule already accepts that, and only over a lower version. A later put no longer matters, because the limit is below its version.

**Wrong guess.** The first version forced a conditional deletion while an earlier copy was open. Its low version did not make that copy void, which then applied after it, in one of 21,000 seeds of the model. It now waits.

**Cost.** A conditional deletion skips no put that the provider has kept. It then ends with a conflict, which is true.

**Tests.** `TestConditionalDeletionIsForcedOnlyOverTheExpectedVersion` and `TestSignedPutIsNotSentWhileACopyCouldReplaceIt`.
