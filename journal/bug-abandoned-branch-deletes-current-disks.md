# A restored voter on an abandoned branch made the others delete their current disks

**Found by** a model-run reading of the recovery rules, and reproduced on real processes, within one cluster and across two.

**Symptom.** The voters sequence entries while the aggregators are down, and one is backed up. A restore from older backups abandons those entries. Later that voter starts from its backup beside two empty ones, and reports a split. The two others then get their newest disks back, and delete them within seconds. Only the abandoned branch is left.
The aggregators still had every confirmed write, but once they had pruned the log, only a migration could have restored the service.

**Cause.** A store was superseded by one with a later Raft log and at least its size. Every cold start has the latest term, and an abandoned branch can be the largest.

| Option | Assessment, by reading |
| --- | --- |
| Delete only once a voter serves | One current disk beside two of another history would have no majority, and never serve |
| Compare with the ledger's commitment | It misses a branch that has begun since |
| The earlier voter compares the other's head with the aggregators | It cannot, if that head is beyond their logs, as after most crashes |
| **Each voter compares its own store, and answers with the result** | One more field in the recovery answer |

**Fix.** A store supersedes another only if it is *compatible*: the logs of a quorum of group 0 each extend it or are a prefix of it. One of those is honest and has every confirmed entry. A member that lacks the hashes for the comparison does not count.
The current disks now stay, and their message names the remedy, which is to empty the other voter. The service then resumed in 0.6 s in both runs.

The message had the opposite fault too. A larger abandoned store advised emptying a smaller current one. So a compatible store also supersedes a larger one with which a quorum conflicts, and which can therefore never serve.

**Cost.** Superseding waits for a quorum of aggregators, as serving does. A voter of an earlier release sends no such field, and supersedes nothing until it serves.

**Tests.** `TestOnlyAStoreThatTheAggregatorsContinueSupersedesAnother`, `TestVoterWithoutALeaderComparesItsStoreWithAQuorum`.
