# The test of empty nodes after pruning times out on starved cores

**Found by** one run of `.ci/run` on a busy machine.

**Symptom.** Under the race detector, `TestEmptyNodesStartAfterPruning` does not save its 5,120 writes within 2 minutes.

| Concurrent runs on 8 shared cores | Machine's load average | Result |
|---|---|---|
| 3 | about 180 | all time out |
| 2, one of them at `d371030`, which passes on an idle machine | about 170 | both time out, after writing at the same rate |
| 1 | about 175 | passes in 155 s |
| 1 | falling to 70 | passes in 99 s |
| 1 | about 70 | saves the writes in 29 s |

**Cause.** The nodes lack CPU time; no hang was seen. The number of keys rose steadily, by as little as 50 a second, and verdicts continued.
The test then waits for the writes one at a time, and each that has left the outbox needs a proof request. In the last row, writing took 13 s and those waits 15 s.

**Still open.** The test needs free cores. Its workload and limits are unchanged.

**Cost.** None.

**Tests.** None was added.
