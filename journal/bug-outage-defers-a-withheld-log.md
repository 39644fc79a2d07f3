# An outage of the aggregators gives the provider the same time again

**Found by** the deterministic simulator (seed 9119489), and traced and measured by an independent, model-run check.

**How it showed.** After 120 s without aggregators, the verdict on a withheld log took another 134 s, during which nothing was replayed.

**Cause.** A member [got as many blocks to catch up as it had missed](bug-restart-defers-a-cheated-epoch.md), whether or not there was anything to replay.

**Wrong guess.** The trace blamed the simulator's oracle, which lacks that period in two of its bounds, and proposed to add it. The oracle was right: the brief promises 2 epochs. It is unchanged, and the seed passes.

| Option | Assessment |
| --- | --- |
| Delete the period | With `signs_unconfirmed`, an honest server writes throughout the outage, and would be `unverified` during the replay |
| The period lasts while the log grows | The provider releases one entry per block |
| The period ends after some blocks in a row without a backlog | The provider sends one full page in each such interval |
| The period ends after an epoch of blocks in total without a backlog (chosen) | To extend it, the provider must serve a full page every 2 s, or a listing |

**Fix.** The last row. The epoch allows for connections, timeouts and pages that take over 2 s. A replay is still bounded by the length of the outage.

**Tests.** `TestOutageOfTheAggregatorsDefersAWithheldLogOnlyWhileTheyReplay`. `TestDowntimeExtendsTheDeferral` had required 6 epochs of deferral with nothing to replay, which is this bug. Its members now have a backlog.

**Cost.** With `signs_unconfirmed`, if a quorum returns on links that need well over 2 s for each page, an honest provider can be `unverified` sooner.
