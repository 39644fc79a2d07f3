# A second migration accepted the signing key that the first rotated out

**Found by** an independent, model-run test of the data tools.

**Symptom.** Generation 2 was registered with the key of generation 0.

**Cause.** Only the latest key was compared.

**Fix.** The key is compared with every configuration in the ledger's records, since the contract keeps only four logs.

**Cost.** A binary search of the records for each earlier configuration.

**Tests.** `TestLongSuccessorRefusesOldKeyAndTakesOverOldMirror`.
