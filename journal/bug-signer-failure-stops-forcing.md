# One failure of the signer ended the forcing

**Found by** an independent, model-run test of revocation, on real processes.

**Symptom.** A signer failed for 2 s of a 30 s call that the provider refused. The deletion was never forced.

**Cause.** The enforcer kept a copy without a valid signature. The members refused it, and it signed again only after a quorum of responses.

**Fix.** Part of [the move of forcing into the outbox](forced-deletions-in-the-outbox.md). A copy without a signature is not recorded, so a later round signs it.

**Cost.** None.

**Tests.** `TestForcingOutlastsAFailureOfTheSigner`. The model's signer fails at random.
