# A member with an empty disk blocked the migration of a split log

**Found by** seed 207 of the deterministic simulator, after an unrelated change had shifted the random stream.

**Symptom.** The owner never got a quorum of last heads, although all four aggregators ran and only one had lost its disk. Only `--without-aggregators` would have gone on.

**Cause.** Two [rules for lost disks](bug-wiped-members-give-last-heads.md) met. After a conviction, a member with an empty disk gives no last head until its log has that of every peer, which a split rules out. The other three had restarted and lacked its head, so they were uncertain, and uncertain heads need an answer of every member.

| Option | Assessment |
| --- | --- |
| The member gives an uncertain head | That head counts as one of 2f + 1. With one more faulty member, a quorum could lack a confirmed write, which the refusal prevents today |
| It counts for nothing, but need not answer (chosen) | It retains nothing that it has cosigned, so the other members' heads are all that exist. A faulty member that claims an empty disk could as well give an empty head |

**Fix.** Once its wait has ended without a quorum, `migrate` asks for the status of each member without a head. It goes on if all of them, at most f, are catching up. It keeps both branches as possibly confirmed, as it does when every member answers.

**Cost.** Such a migration waits 30 s twice: in its trial, and after the retirement.

**Tests.** `TestSplitLogIsRetiredWithoutAMemberThatCannotCatchUp` runs a directed schedule, and `TestUncertainHeadsSufficeOnlyBesideAMemberThatIsCatchingUp` the rule. No test runs the command through this case.
