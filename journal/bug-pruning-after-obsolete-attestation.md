# An obsolete attestation stopped the pruning of operations

**Found by** an independent, model-run test of the clients, as a lead from reading the code.

**Symptom.** After an attestation of a replaced log was given up, `state.db` kept every later operation.

**Cause.** Pruning walks the records of finished attestations from the oldest, and only covered ones had a record.

**Fix.** An obsolete attestation gets one too. A store that already has such a gap, which took four migrations, is not repaired.

**Test.** `TestObsoleteAttestationDoesNotStopThePruningOfOperations`.
