# Two writes without an outcome in 100,000 seeds

**Found by** seeds 0 to 99,999 of `TestForcingOutboxMatchesItsModel`. Four failed, also with the earlier core. `TestForcingRegressionSeeds` has them, and the TypeScript outbox replays their traces.

| Seed | Cause | Fix |
| --- | --- | --- |
| 4566 | A revoked key forced a deletion, which took the current registration version from the members. Their claims name no signer. Another client's write then ended the copy, and the ordinary form was refused for ever, which blocked the key for the registered signer too. Only a later registration counted as proof | A registration of the same version that names another signer is proof too |
| 72177 | A chained put was stopped by a conflict and stayed `withdrawn`, although the client knew that its chained version was taken. Nothing searched for that holder | The background call searches for it, as it did before a forced copy |
| 13614 | The check was wrong. It judged an offer by a lagging member's record, which the client's own forced deletion had replaced | The check now takes [the true version](bug-old-answer-lets-a-copy-out.md#two-more-causes) |
| 85156 | The check was wrong. A faulty and a lagging member showed a version below the client's own saved write, which then held the copy's limit. Rule 14 makes that `superseded` | The check allows that case, if the copy was signed for that lower version and the call has ended |

## The run after the last change of a rule

Afterwards the core only gained `IsRepeated`, which neither model reads.

| Model | Seeds | Reports |
| --- | --- | --- |
| Go, with forcing, pipelined and plain | 100,000 each, from 0 | None |
| TypeScript | 100,000 from seed 100,000: 80,000 with forcing, 8,000 chained, and 4,000 of each other kind | 9 |
| The simulator's workload `deletions` | 400 from seed 2,000, after 900 with an earlier core | None |

The TypeScript run used a faster stand-in for the test runner, the timers and `AbortController`. Its checks first got three cases that the Go model had: a conditional deletion that moves down behind a put without space (now by at most one version for each such put that was pending at its call), a restored write that may have moved down in a successor, and a copy whose limit a later deletion has fixed.

No write applied twice, out of order, or after a definite error. The checks were not changed for these reports:

| Seeds | Report | Assessment from the trace |
| --- | --- | --- |
| 102912, 119717, 125804, 129307, 136774, 140337, 174285 | `superseded`, although the holder of its version is retained | Each follows a successor that lacks the entry of a lower version. That was [a bug](bug-shared-load-supersedes-a-write.md) |
| 173628 | The same | The client's earlier write took its version, and the tab had no signer. It was not traced further |
| 102677 | A receipt is not in the log | The model's lossy migration had dropped a saved write |
