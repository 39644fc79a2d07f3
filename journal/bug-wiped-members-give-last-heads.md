# A migration could lose a confirmed write after disk losses

Found by an independent, model-run test. `Retire` required only that a member had recovered its peers' views, not that its log had caught up. A member with an empty disk signed a last head of size 0.

Members 0, 1 and 2 confirm a write. Members 1 and 2 lose their disks and replay the side branch of member 3. All three then gave last heads without the write, which `migrate` takes as proof that it was never confirmed, whatever member 0 answers.

| Option | Assessment |
| --- | --- |
| Every started member must catch up, as for a read without the provider | After a conviction for a split log, no restarted member could answer again, so two restarts would block the migration |
| The answer also lists the peers' heads that the log lacks | A faulty peer could invent one that no node can serve |
| Only a member that started with an empty disk must catch up, and it stores that (chosen) | An ordinary restart costs nothing. With too few answers `migrate` stops before the retirement, and `--without-aggregators` is the owner's choice |

A member cannot tell an old copy of its disk from a restart, so over f of those on a side branch remain a known issue.

The first version deleted that mark once the member had caught up. A simulator seed then restarted a member that had synced nothing else, so it looked new and blocked a migration. The mark now stays, as false.
