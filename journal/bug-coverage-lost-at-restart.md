# A restart forgot that an attestation was covered

**Found by** a model-run load test with [a withheld log](bug-withheld-log-overload.md), whose check of G5 failed 1,177 times with "attested its operation twice".

**Symptom.** A covered attestation stays stored while the aggregators lack its receipts. The next session reported it to `OnAttestation` again.
Without a quorum, that session also posted it to the ledger and failed `Close` with "not covered". The TypeScript SDK did so without a restart too.

**Cause.** The Go SDK kept the coverage only in memory. The TypeScript SDK recorded it as `isPosted`.

**Fix.** Both SDKs store a key under `covered/` for such an attestation, and delete it with the attestation. A later delivery uploads the receipts, but does not post, fail or report.

**Cost.** One new key in the store, which earlier releases ignore. An attestation that was stored without the key is reported once more.
Two tabs that cover one attestation at the same moment can still both report it.

**Tests.** `TestAttestationThatIsKeptForItsReceiptsStaysCovered`, and "an attestation that is kept for its receipts stays covered, and is reported once" in `confirmation.test.ts`. G5 now passes in the load test.
