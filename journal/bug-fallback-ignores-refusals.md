# A provider switches the fallback off by refusing

**Found by** an independent, model-run test of revocation.

**Symptom.** With `fallback: aggregators`, a read failed at once if the provider answered 400, 403, 404 or 410, as for a closed account.

**Cause.** Both SDKs listed the errors after which they ask the aggregators, and `refused` was not among them.

**Fix.** They list the exceptions instead: a closed client, an ended call and an invalid argument. Status 413 is one only for a part of over 64 keys, which the caller splits. Any smaller read goes to the members, who refuse it themselves if it is too large.

**Cost.** A read of up to 64 keys that really exceeds 16 MiB now downloads that much from the aggregators before it fails.

**Test.** `TestReadOutlastsARefusingProviderAndAChangingKey`, and "a read outlasts a provider that answers with status" in `fallback.test.ts`.
