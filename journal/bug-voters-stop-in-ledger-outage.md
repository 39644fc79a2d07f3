# Restarted aggregators and voters did not serve during a ledger outage

**Found by** an independent, model-run test of the node fixes.

**Symptom.** The validators were down. One aggregator was down and one restarted, or three restarted. Nothing was confirmed. Then two voters restarted with intact disks, and no server served. The second release's servers are ready in both cases.

**Cause.** The check against voters that start from a backup, `queryAggregators`, needs f + 1 recovered aggregators and an answer from every other. An aggregator could not recover without the ledger's state, which it took only from the validators.

**Fix.** After 1 s without the validators, a starting aggregator asks its peers for their latest final block, with its proof and state. It refuses a state whose configurations are older than its stored ones.
It adopts that peer's views first, so the restarted nodes cannot recover among themselves. It is then in the position of a node that was cut off from the ledger while it ran.

**Rejected.** Storing the state on disk would also cover a restart of all aggregators. But a site that is restored from one backup while its validators are down would then sign a second log, and be convicted.
Its disks are the same, byte for byte, as after a power loss at the time of the backup. Only the ledger or a process that kept running can tell the two apart.

**Still open.** If no aggregator keeps running, they wait for the ledger, and so do voters of which most have restarted.

**Cost.** One route between aggregators. A peer of an earlier release does not have it.

**Tests.** `TestRestartedAggregatorCosignsDuringALedgerOutage`, which moved from the core to real nodes, and `TestPeerStateMustBeProvenAndHaveTheStoredConfigurations`. `TestAllAggregatorsRecoverDuringALedgerOutage` is the expected failure.
