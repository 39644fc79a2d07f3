# Restored voters repeat a Raft term

**Found by** an independent, model-run test.

**How it shows.** A replica that kept its disk has other entries at the same term and index, so it sees no conflict. It appends to its abandoned log, is outvoted on the root, and exits as corrupt. It signs nothing wrong.

**Causes.** The leader raised its term only if that was below the log's size, which two earlier restores can make false. And it raises none if the aggregators have nothing to load.

**Fix of the first.** A leader raises its term once before its first load, whatever the term is. `TestLeaderContinuesTheLogOfAQuorum` checks it.

**The second is open.** A raise at every cold start does not fix it, since two starts from one backup reach the same term. The raise must be random or come from a clock, and costs each restart an election.
`TestReplicaReplacesItsStoreAfterARestoreWithoutALoad` is the expected failure.
