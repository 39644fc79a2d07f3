# No replica served while the leader heard no root report

**Found by** an independent, model-run test.

**Cause.** The leader streams only heads on which it has seen an agreement. It still reached the aggregators, so no follower streamed in its place, and nothing was confirmed. Before the server signed last, the followers served in this state.

**Fix.** Followers treat a leader as partitioned once it has announced the same head five more times while they were ahead. A leader that lags but advances causes no second stream, which would add to an overload.

**Tests.** `TestOneFollowerStreamsWhileTheLeaderAgreesOnNoHead`. `TestCommitmentsCrossChecksAndLedgerOutage` has this fault, and no longer needs `signs_unconfirmed`.
