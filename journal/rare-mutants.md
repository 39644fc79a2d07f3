# Mutants that few seeds catch

**Problem.** Every change to a core shifts the simulator's random stream. A mutant that one seed in several hundred catches then flips between caught and surviving, and CI fails either way.
In one CI run, two listed survivors were caught, and `first_source_is_kept` survived 800 seeds. Each survivor also cost 800 seeds.

| Option | Result |
| --- | --- |
| Pin a catching seed for each mutant | Rejected: the next shift invalidates it |
| Run no seeds for survivors | Rejected: nobody would notice that one has become easy to catch |
| Aim a workload at the rule | Chosen where it works. `writers` catches `copied_store_is_not_searched` at seed 9, and `slow-source` catches `first_source_is_kept` at seed 42 |
| Two thresholds | Chosen. A mutant must be caught once in 800 seeds, and a survivor must leave the list once 4 of 100 seeds catch it |

By the binomial distribution, a mutant that 1% of the seeds catch fails the first threshold in 0.03% of the streams, and a survivor that 0.25% catch fails the second in 0.01%.
Between these rates either list is unreliable, so such a mutant needs a workload of its own. The cost is that a survivor which is caught now and then stays listed.

## The survivors and the unit tests

A survivor is a gap of the simulator, and need not be one of the tests. Each of the ten was run against the unit tests of its package, which caught six.
`TestMemberBehindItsPeersFollowsTheirOverdueReports` and `TestRecoveredViewSuspendsAtOnce` now catch `other_branch_blocks_the_verdict` and `C1_ignores_recovered_views`.
No test of their packages catches the two of Raft, `recovery_from_the_last_disk` and `heartbeat_commits_old_entries`.
