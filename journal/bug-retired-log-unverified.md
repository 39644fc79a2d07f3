# A retired log was unverified although its servers ran

**Found by** the request record of an independent, model-run test, once, on `b54f6b6`. Its earlier runs passed this check.

**Symptom.** Two `migrate` commands raced during a ledger outage of 5 s and a 6-block fork, with 200 ms blocks on a busy machine. The retired log's epochs 1 and 2 were `unverified` with `commitment_missing`, while its honest servers still ran. The checker found no lost write.

**Cause.** The log freezes k − 6 blocks after its successor's registration, and the blocks of an outage count. A restarted or paused replica also signed later checkpoints. The aggregators bundled a checkpoint that no commitment could cover.

**Fix.** A server signs only confirmed heads. The contract takes a checkpoint with its confirmation as a retired log's commitment, and the aggregators post it.

| Rejected option | Counterexample |
| --- | --- |
| Count only blocks with writes towards the freeze | The old servers may have stopped before the ledger returns |
| No freeze, and each member reports `ok` only up to its own last head | A member that lagged at the retirement never covers the last confirmed head, so one more fault prevents every verdict |
| Freeze at the size that f + 1 members report | A faulty member and one that has not heard of the retirement admit a stale read |

**Limit.** The members need 2f + 1 cosignatures from each other or from a server. If a faulty member withholds its own and every server stops at once, the last checkpoint stays uncovered.
