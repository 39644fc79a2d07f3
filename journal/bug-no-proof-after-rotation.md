# An attested read has no proof after a key rotation

**Found by** an independent, model-run test of the migration fixes.

**Symptom.** After a rotation on the same hosts, `attestation prove` exits 1 for a read of the old log, although its epoch has a verdict.

**Cause.** Not traced. A proof needs a bundle from an aggregator that acknowledged the attestation, and those now audit the successor. With the old nodes running, the command succeeds.

**Still open.** No fix was tried.

**Test.** `TestLongReadHasAProofAfterRotation` is the expected failure.
