# Three voters stop if two disagree while the third needs a snapshot

**Found by** the project's deterministic simulator ([simulated-cores.md](simulated-cores.md)).

**How it showed.** One voter computes a wrong root while another is beyond the Raft log. Nothing is signed again, and `tallyrod_server_root_disputed` is 1.

**Cause.** The third voter could outvote the wrong one, but needs a copy of either store first, and a copy of the wrong store would confirm it.

**First judged unfixable** without the state of the last agreed batch: the link to the audit cannot tell which store is right, because a wrong timestamp is valid.

**Fix.** The Raft log can tell. A disputed store is exported with every batch since its last agreed root, which the importer sequences again ([bug-unverified-snapshot.md](bug-unverified-snapshot.md)).
If the leader's store fails, the importer takes a follower's that ends in the current term. The wrong voter is then outvoted and exits.

A replica keeps those batches in its Raft log, up to 8 times `raft_log_bytes`. After 2 s of a dispute it admits no requests, so only a few empty batches a second are added.

**Incomplete at first.** The servers still stopped if the correct voter lacked those batches, as after its own import or the loss of its Raft log. An import now counts as an agreed root, and the wrong voter's Raft log provides the rest:
it holds the input, which the importer's computation does not take on trust from either store.

**Limit.** The correct voter must first have copied the entries since the audited state. If no Raft log has the batches, nothing can tell the two stores apart.

**Tests.** `TestDisputeIsResolvedWhileTheThirdVoterNeedsASnapshot`, with the wrong voter as leader and as follower. The simulator's operator no longer repairs such a cluster. Both cases time out if a disputed store is never exported.
`TestDisputedStoreIsExportedWithoutItsRaftLog` moved from one store to three replicas: without peers, it demanded the import that `TestWrongTimestampIsRefusedWithoutItsBatch` forbids.
