# Tests and checks that asserted less than the promises

**Found by** the project's own records ([test-review.md](test-review.md), [independent-check.md](independent-check.md)).

**Cause.** Each was narrowed after a failure, or to save time.

| Check | Now |
| --- | --- |
| `tallyrod check` timed only violations | It times every attested operation: `TestLateVerdictWithoutAViolation`. Slots lost outside forks add to the limit, as does what a short window lacks of 8 s, since the SDK's timeouts do not scale |
| The simulator timed only seeds without faults | It times verdicts in all, and adds twice the faults' duration and k blocks. Convictions are still timed only without faults |
| It exempted distant epochs and refused receipts | Removed. The operator's repair of a [dispute](bug-dispute-beside-a-snapshot.md) stays while that bug is open |
| The mock provider's `-full` cases took 13 minutes | They run in parallel. The echo case of all nodes is back, and [passes](bug-late-view-query-repeat.md) |
| A full uplink may change the leader | `TestLeaderThatFillsItsUplinkStays` is back, and `TestLeadDoesNotCirculateWithAFullUplink` allows no change, both with [a model of the uplink](bug-nearly-full-uplink.md) |
| `TestBatchProvesViewsOfAnyAge` | It has views between ticks again, up to the edge's known head. Beyond that an edge gets hashes only for ticks, and no checkpoint has another size |
| `TestScheduleAttestsAtTheRelayedOrDirectBoundary` | A window of one block bounds the boundary alone |
| `TestWithheldEntriesComeFromPeerOrAreReported` | `TestLongWithheldEntriesMakeTheEpochUnverified` runs its steps with the default block interval, and requires the `unverified` verdict. With blocks of 50 ms, a busy machine reached no verdict |
| `woodvale-10x.yaml` | It has its forks, kill and cheat again. It needs separate machines and was not run |
| The server tests retry timeouts, and three drop probes | With `-strict` they do neither. It is not the default, because the result then depends on the machine's load |

`scenarios/cheats/hidden_rollback.yaml` failed once the SDK rejected a version below one that it had read. A second client now reads the current version.

**Mutants with two patches.** A model-run review noted that four mutants of the simulator remove two rules at once, because either rule hides the other's absence. Each rule was removed alone, and this test then failed:

| Mutant | Rule | Test |
| --- | --- | --- |
| `cold_start_without_one_voter` | All voters answer | `TestRecoveryQuorum` |
| | A new cluster waits for every voter's state | `TestNewClusterWaitsUntilEveryVoterHasStoredItsState` |
| `cold_start_in_one_round` | A second round without a leader | `TestRecoveryWithoutALeaderNeedsTwoRounds` |
| | A round that announces the cold start | `TestColdStartIsAnnouncedBeforeTheRecoveryEnds` |
| `signature_before_the_continuity_check` | No signature | `TestAgreedHeadIsNotSignedBeforeTheContinuityCheck` |
| | No proposal | `TestLeaderProposesNothingBeforeTheContinuityCheck` |
| `writes_share_a_version` | A write follows the pending ones | `TestNewWriteSendsTheEarlierOnesOfItsKeyFirst` |
| | A later write is renumbered | `TestWriteBehindAWithdrawnOneAppliesInEitherCase` |

`vote_in_the_recovered_term` needed a second patch once [only voters' roots counted](bug-read-replica-counts-its-root.md). Alone, it now must halt a healthy voter, and the other guard has the mutant `read_replica_counts_its_root` and a schedule. `TestReplicaGrantsNoVoteInItsRecoveredTerm` fails without its own rule.
