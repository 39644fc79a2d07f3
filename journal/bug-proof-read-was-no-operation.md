# The read of `get --proof` was no operation

**Found by** an independent, model-run test of the clients.

**Symptom.** After `get` had read version 1 and `get --proof` version 2, `attestation prove` exited 0 with a proof of version 1. It promises the client's latest operation on the key.

**Cause.** `GetWithProof` built its result apart from `Get`, and left out the operation log. Its view was still attested.

**Fix.** Both use `logRead`. The TypeScript SDK makes no value proofs.

**Test.** `TestReadForAValueProofIsAnOperation`.
