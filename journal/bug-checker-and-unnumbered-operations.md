# The checker mishandled operations without a number

**Found by** an independent, model-run test of the core, which traced 21 confirmed writes that were "in no attestation".

**Symptom.** The Go SDK returned confirmed puts with operation number 0. G5 failed for them with a message that pointed at the attestations.

**Cause.** `Coverage.Find` promised to give such an operation its client's next attestation, but did so only if that had no numbers either. So G2 skipped the operation, with any violation that it took part in. And G5 excused it whenever its client had abandoned any session, since 0 is below every session's last number.

**Fix.** `Find` returns the next attestation that the client signs. That alone would have let the SDK's bug pass, so G5 now fails for a successful operation without a number, also in an abandoned session. A history without a run event still needs no numbers.

**Cost.** None.

**Tests.** The cases "operation without a number" of `TestAttestationsCheck`, and "missed cheat on an operation without a number" of `TestDetectionCheck`.
