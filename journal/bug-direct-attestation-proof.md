# A directly attested operation had no proof

**Found by** an independent, model-run test of recorded histories.

**Symptom.** After an outage of two aggregators, `attestation prove` failed for good with `was attested directly to the ledger, so no bundle holds it`.

**Cause.** A proof leads from the attestation through a bundle to a verdict. An attestation that a final block covered left the outbox without reaching an aggregator quorum.

**Fix.** `ProveOperation` gives such an attestation to the aggregators, stores their acknowledgments, and proves it under that epoch's verdict. This also serves stores of earlier releases.
Delivering all of them in the background was rejected: it would add load just after an outage, for proofs that few ask for. The TypeScript SDK writes no proofs.

**Cost.** The proof needs a verdict that comes after its first request, and names that later epoch. Once a successor has replaced the log, there is no such verdict.

**Test.** `TestDirectlyAttestedOperationCanBeProven`.
