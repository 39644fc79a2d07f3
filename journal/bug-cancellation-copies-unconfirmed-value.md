# A cancellation signed a copy of an unconfirmed value

**Found by** a model-run reading of the SDKs' write paths.

**Symptom.** Two signed writes compete for version 2 of a key, and one, such as a revocation, wins. The provider shows the loser on a private branch to a client under `wait` or `background` that cannot reach the aggregators. The client cancels its write of version 3, and signs the loser's value as version 3. The call fails with an unknown outcome, but the signature is valid in the audited log, where it would replace the winner without evidence against the provider. The default policy, `require`, was not affected.

**Cause.** Both SDKs read the value to copy under the caller's policy. Only the read after the replacement needed a confirmation.

**Fix.** If that read is unconfirmed, the copy is signed only after a confirmed read shows the same version and value hash. A client that continues after a violation uses a saved read, as for its other decisions. No other write path signs a value from a read: the others take only versions from one.

**Cost.** At most one more read for a cancellation under `wait` or `background`, and one more wait for a commitment after a violation. Without a confirmation, the write stays withdrawn and no replacement is sent until the call is repeated. Such a call already failed with an unknown outcome.

**Tests.** `TestCancelWriteCopiesOnlyAConfirmedValue` in `client`, and "a cancellation under wait copies only a confirmed value" in `call-outcomes.test.ts`, also for `background`. All fail without the fix.
