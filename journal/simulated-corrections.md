# Corrections of aggregator lists in the simulator

**Problem.** No schedule posted a correction, and four mutants of the start votes survived every test.

**Change.** The `correction` workload stops or cuts off two or more new members, and the owner corrects each list that is aborted, also a correction. It is a separate workload, so the other seeds keep their plans.
A new check, in every workload, fails if a correct aggregator signs under a list that a final correction replaces.

**Results.** A first version passed 1,500 seeds with 847 corrections. The final plans passed seeds 2000 to 4499, with 1,582 aborted lists and 1,290 corrections. No seed showed a bug in the product.
Seeds 980 and 1302 failed the check of progress because of the simulated client: it lacked the query for the current epoch that both SDKs make after a distant acknowledgment. It now [makes that query](bug-simulated-deliveries.md).

| Mutant | Caught by |
| --- | --- |
| An unstarted list signs | Seed 0 |
| A member commits after its abort | Seed 65 of earlier plans. It is not in the suite, because it took over a minute |
| An abort is not stored | `TestAbortOutlastsARestart` |
| Only the first group's aborts or answers count | `TestCorrectionNeedsTheAbortsOfEveryReplacedGroup`, `TestEveryReplacedGroupAbortsOnceAllHaveAnswered` |
| `checkStart` ignores earlier lists | `TestListAfterAnAbortedListSignsNothing` |
| `updateStartVotes` trusts lagging validators | `TestCommitOutlastsValidatorsThatLackTheConfiguration` |

**Limits.** Only members that never return make a correction necessary for progress, and a run loses at most one disk per undecided epoch. The seeds therefore missed
[members without validators](bug-commit-to-aggregators-without-validators.md) and [disks replaced in turn](bug-replaced-disks-erase-commits.md).

Two commits and two aborts give neither vote a quorum. Only the new members' final start ends that (`TestFinalStartResolvesASplitOfCommitsAndAborts`). A member cannot withdraw its commit, because a faulty one may have cast both votes.
