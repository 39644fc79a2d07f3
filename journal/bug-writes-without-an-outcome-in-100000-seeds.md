# Two writes without an outcome in 100,000 seeds

**Found by** seeds 0 to 99,999 of `TestForcingOutboxMatchesItsModel`. Four failed, also with the earlier core. `TestForcingRegressionSeeds` has them, and the TypeScript outbox replays their traces.

| Seed | Cause | Fix |
| --- | --- | --- |
| 4566 | A revoked key forced a deletion, which took the current registration version from the members. Their claims name no signer. Another client's write then ended the copy, and the ordinary form was refused for ever, which blocked the key for the registered signer too. Only a later registration counted as proof | A registration of the same version that names another signer is proof too |
| 72177 | A chained put was stopped by a conflict and stayed `withdrawn`, although the client knew that its chained version was taken. Nothing searched for that holder | The background call searches for it, as it did before a forced copy |
| 13614 | The check was wrong. It judged an offer by a lagging member's record, which the client's own forced deletion had replaced | The check now takes [the true version](bug-old-answer-lets-a-copy-out.md#two-more-causes) |
| 85156 | The check was wrong. A faulty and a lagging member showed a version below the client's own saved write, which then held the copy's limit. Rule 14 makes that `superseded` | The check allows that case |
