# In a ledger outage, `status` blamed replaced nodes

**Found by** an independent, model-run test of upgrades.

**Symptom.** It reported too few aggregators and a server down, while all current nodes worked.

**Cause.** Without the ledger it judged the nodes of the genesis file.

**Fix.** It then judges no server or aggregator, and calls a restart unknown unless the voters that it reaches show it to be safe.

**Cost.** In such an outage `status` does not name a node that is really down. A running dashboard still does, from the last state that it read.

**Tests.** `TestNodesOfTheGenesisFileAreNotBlamedWithoutTheLedger`.
