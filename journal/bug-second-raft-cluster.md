# New voters started a second Raft cluster

**Found by** two independent, model-run tests, of the servers' storage and of upgrades.

**How it showed.** `voters` was changed to three new machines in one step, and they heard each other before they heard an old server. They panicked with `removed all voters`, stopped the service,
or signed a second log, which convicted a provider that had lost no disk.

**Cause.** Three things together. Empty voters bootstrapped as soon as their own list had answered. Raft took the two clusters' entries at equal terms and indexes as equal.
And a serving leader vouched for any log, without a root.

**Fix.**

- A cluster starts only if the ledger's tip and a quorum of aggregators hold no checkpoint of the log. Above `membership_version` 0, every peer must have answered too.
- A new cluster has an ID, the hash of its log and its first voters. It is in the store's metadata, in recovery answers, and at the end of every message of replication and sequencing. A cluster of an earlier release has
  the zero ID and no tag, so its messages and a rolling upgrade are unchanged, and it cannot decode those of a new cluster.
- A serving voter vouches with its signed head, which the log must contain.

**Rejected.** Waiting for every peer at version 0 would let one absent read replica block a first start. A random ID needs an agreement before the first election.

**Cost.** A first start waits for the ledger and for 2f+1 aggregators. Messages of a new cluster have 9 more bytes, and its metadata has version 2.
A voter of an earlier release vouches without a head, so the first upgraded replica asks the aggregators.

**Tests.** `TestNewVotersThatStartFirstWaitForTheCluster`, `TestEmptyVotersStartNoClusterForAKnownLog`, `TestClusterStartsOnlyForANewLog`, `TestMessageOfAnotherClusterIsIgnored`,
`TestRootReportOfAnotherClusterIsIgnored`, `TestServedHeadProvesOnlyALogThatContainsIt`, and the simulator's schedule "all voters replaced by empty nodes".
