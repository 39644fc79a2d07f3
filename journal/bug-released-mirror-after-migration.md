# A mirror of the first release did not open after a migration

**Found by** an independent, model-run test of upgrades and operation.

**Symptom.** It exited with `no node proves size 5 under size 11`.

**Cause.** Without `ledger.json`, it needed a proof from the nodes of the retired log.

**Fix.** If no node gives one, it compares its log with a saved head in the ledger's records.

**Cost.** That start reads the records up to the mirror's size. A copy that contains no saved head still needs a node.

**Tests.** `TestLongSuccessorRefusesOldKeyAndTakesOverOldMirror`.
