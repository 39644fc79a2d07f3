# `attestation prove` wrote a valid proof and exited 3

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** It said that the attestation was not covered, if its first attempt fell in an outage and a later one delivered it.

**Cause.** The first session set the exit code, and no later one cleared it.

**Fix.** Only the last session decides.

**Cost.** None.

**Tests.** `TestLongProofSucceedsOnceItsAttestationIsDelivered`.
