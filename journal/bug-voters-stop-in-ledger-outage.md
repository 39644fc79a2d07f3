# Restarted aggregators and voters did not serve during a ledger outage

**Found by** an independent, model-run test of the node fixes.

**Symptom.** The validators were down. One aggregator was down and one restarted, or three restarted. Nothing was confirmed. Then two voters restarted with intact disks, and no server served. The second release's servers are ready in both cases.

**Cause.** The check against voters that start from a backup, `queryAggregators`, needs f + 1 recovered aggregators and an answer from every other. An aggregator could not recover without the ledger's state, which it took only from the validators.

**Fix.** After 1 s without the validators, a starting aggregator asks its peers for their latest final block, with its proof and state. It refuses a state whose configurations are older than its stored ones.
It adopts that peer's views first, so the restarted nodes cannot recover among themselves. It is then in the position of a node that was cut off from the ledger while it ran.

**Rejected.** Storing the state on disk would also cover a restart of all aggregators. But a site that is restored from one backup while its validators are down would then sign a second log, and be convicted.
Its disks are the same, byte for byte, as after a power loss at the time of the backup. Only the ledger or a process that kept running can tell the two apart.

**Incomplete at first.** If no aggregator kept running, all waited for the ledger, although the servers were running. A starting aggregator now asks those too, after 2 s, and adopts the server's checkpoint first.
A cheating server can offer an old state, but so could one faulty peer, and the recovery still needs the views of 2f peers.

**Still open.** If no aggregator and no server keeps running, they wait for the ledger, for the reason above.
With real processes, service resumed about a second after the validators' start, with every confirmed write and a `consistent` verdict.

**Cost.** One route between aggregators, and one on the servers. A node of an earlier release has neither.

**Tests.** `TestRestartedAggregatorCosignsDuringALedgerOutage`, which moved from the core to real nodes, `TestPeerStateMustBeProvenAndHaveTheStoredConfigurations`, `TestAllAggregatorsRecoverDuringALedgerOutage`
and `TestServerStateOutlastsTheLedgerButNotARestart`. `TestWholeSiteRecoversDuringALedgerOutage` is the expected failure.
