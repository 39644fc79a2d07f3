# `verify` accepted a read that was dated after its revocation

**Found by** an independent, model-run test of the audit's guards.

**Symptom.** A client proved an old tick under a new checkpoint, and `verify` said that an honest server had served a revoked key at that size.

**Cause.** `verify` lacked the client's rule that a read's tick is the last entry under its checkpoint.

**Fix.** It applies that rule. A comparison with `VerifyRead` showed one more that it lacked, the record's signature, which it now checks too. A file has no endorsement, so a publisher's registration rests on the `consistent` verdict, and any other verdict is already explained as proving no valid log. The TypeScript SDK does not verify attestation files.

**Cost.** None. The SDK's files follow these rules.

**Tests.** `TestAttestationFileFollowsTheRulesOfAClient`.
