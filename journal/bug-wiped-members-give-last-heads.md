# A migration could lose a confirmed write after disk losses

Found by an independent, model-run test. `Retire` required only that a member had recovered its peers' views, not that its log had caught up. A member with an empty disk signed a last head of size 0.

Members 0, 1 and 2 confirm a write. Members 1 and 2 lose their disks and replay the side branch of member 3. All three then gave last heads without the write, which `migrate` takes as proof that it was never confirmed, whatever member 0 answers.

| Option | Assessment |
| --- | --- |
| Every started member must catch up, as for a read without the provider | After a conviction for a split log, no restarted member could answer again, so two restarts would block the migration |
| The answer also lists the peers' heads that the log lacks | A faulty peer could invent one that no node can serve |
| Only a member that started with an empty disk must catch up, and it stores that (chosen) | An ordinary restart costs nothing. With too few answers `migrate` stops before the retirement, and `--without-aggregators` is the owner's choice |

The first version deleted that mark once the member had caught up. A simulator seed then restarted a member that had synced nothing else, so it looked new and blocked a migration. The mark now stays, as false.

## Old copies of a disk

A member cannot tell an old copy from a restart, so the same loss remained with two restored disks.

| Option | Assessment |
| --- | --- |
| A member that lacks a peer's head refuses | After a split, every restarted member lacks one. A migration would stop although all four answer |
| It answers, and signs that its head is uncertain (chosen) | `migrate` counts at most f uncertain heads, which the quorum tolerates anyway. With more it needs every member, and keeps both branches as possibly confirmed |

A head is uncertain while the log has lacked a peer's head since the start, and the member has not caught up by the rule for an empty disk. A restart after a conviction without a split stays certain, also with one member down.

The cost: if over f members restart after a conviction for a split, a key with writes on both branches needs `--delete-conflicting-keys`, and a silent member `--without-aggregators`. To the owner, that case and the loss look alike.

**What no rule can fix.** Over f members lose a write at once, and catch up from each other before any of them sees a checkpoint that has it. They see what three restarted members see beside one that is down or invents a head, and those must go on.
So the guarantees assume that at most f members are faulty or have lost a confirmed write at one time.

The simulator's schedule "old disks on a side branch before a retirement" catches the mutant `restored_member_is_certain`.

Seeds 3005282 and 4019832, two of 40,000, reach the cost above by chance: the provider splits the members, all restart, and the faulty one is silent. In the first, the split precedes the members' first recovery, so none ever catches up from its empty disk and none gives a head. In the second, all three heads are uncertain.

| Rule that would go on | Why it can lose a confirmed write |
| --- | --- |
| A head is certain if every head that it lacks is from a member that has answered | The three may be two restored members and a faulty one, and the silent member holds the write, of which it has told them nothing since |
| Go on if every member that answers started with an empty disk | They see the same after three lost disks, beside a silent member that has every write |

Both runs exceed A4, but they are the losses that this fix prevents, and only the owner knows whether a disk was replaced. So the simulated owner now does what `migrate` advises, and goes on without a quorum if the faulty member is silent, every other has answered or cannot catch up, and their logs conflict. The check that a last head contains each confirmed operation is unchanged, and `TestSplitLogWithoutRestartsNeedsNoSilentMember` requires that the owner needs no remedy without a restart.
