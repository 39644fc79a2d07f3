# A read replica signed a root that only one voter of three had computed

**Found by** an independent, model-run test of the nodes, from reading the code.

**How it showed.** It was not seen in a run. A read replica that shares a voter's wrong result, as after copying its store, could sign that root while the two other voters signed the right one. That convicts an honest provider.

**Cause.** The read replica's own root counted towards the majority, so two quorums did not have to intersect.

**Fix.** Only the roots of current voters count. Each follower therefore reports every batch to the read replicas too.

**Cost.** Two more small messages per batch and read replica, whose responses now wait for the second voter. Beside followers of an earlier release, they can wait for the report of every 100 ms. Neither was measured.

**Tests.** `TestReadReplicaDoesNotCountItsOwnRoot`, `TestRootOfAFormerVoterDoesNotCount`, `TestFollowerReportsEachRootToTheReadReplicas`.
