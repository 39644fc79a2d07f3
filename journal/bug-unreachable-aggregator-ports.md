# Unreachable aggregator ports delayed a verdict by an epoch

**Found by** an independent, model-run test of [the fix for outages at a boundary](bug-outage-at-a-boundary.md).

**Symptom.** Packets to two aggregators' public ports were dropped for 11 s, and verdicts took 74 s.

**Cause.** Such a node still follows the ledger, so it took the outage for an idle window and signed its bundle.

**Fix.** Every peer polls that same port every 2 blocks. Over 6 blocks without a poll now extend the window, as an absence does. They defer no `overdue` report.
With separate processes and the same outage, a read 4 s after it was in the extended epoch, which was decided at block 163. Before, it fell into the next one, which is decided at 198.

That alone delayed every verdict by most of an epoch while only the links between the aggregators were cut. The simulator showed it: a mutant whose schedule cuts those links was no longer caught.
An attestation that arrives while the polls are overdue now stops further extensions until the next poll.
The first version counted only attestations with an unmatched view, and an independent, model-run test on real processes showed that it had no effect in plain use.

**Still open.** A client and its relays can be cut off from two aggregators that a peer still reaches. The group then sees an attestation at two members only, which any client can cause.
Waiting for it would let the provider's own client delay each cheated epoch by 20 blocks, beyond the deadline. Two members have that client's view meanwhile, so a cheat is still detected.

**Cost.** After such an outage the epoch closes 20 blocks after the first poll. A cut between the aggregators can likewise delay one epoch, until 20 blocks after the first attestation.

**Tests.** `TestUnreachablePublicPortsDelayAVerdictOnlyByTheOutage`, `TestOneUnreachablePortDelaysNoVerdict`, `TestPartitionOfPeersExtendsNoWindowThatClientsReach`. `TestPartitionOfAClientDelaysItsVerdictOnlyByTheOutage` is the expected failure.
The fix made the harness's muted member milder, since its peers now poll it. `TestViewBelowSnapshotOfAnUnreachableMemberIsComparedByProof` and `TestManyViewsBelowSnapshotOfUnreachableMembersAreNotOverdue` keep the earlier fault, and bound the added delay to 14 blocks.
