# Three voters stop if two disagree while the third needs a snapshot

**Found by** the project's deterministic simulator ([simulated-cores.md](simulated-cores.md)).

**How it shows.** One voter computes a wrong root while another is beyond the Raft log. Nothing is signed again, and `tallyrod_server_root_disputed` is 1.

**Cause.** The third voter could outvote the wrong one, but needs a copy of either store first, and a copy of the wrong store would confirm it.

**Not fixed.** These are two faults among three voters. The link to the audit cannot tell which store is right, because a wrong timestamp is valid, and a read replica may have signed the other one.
A fix needs the state of the last agreed batch, as [bug-unverified-snapshot.md](bug-unverified-snapshot.md) does. The runbook names `migrate`.

**Test.** `TestDisputeIsResolvedWhileTheThirdVoterNeedsASnapshot` is the expected failure.
