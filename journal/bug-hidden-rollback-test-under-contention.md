# The scenario of a hidden rollback without receipts fails on starved cores

**Found by** one run of the long tests at a load average of 140. Its output was lost, so the failure below may be another one.

**Symptom.** The scenario of `TestLongSavedWritesOutliveAHiddenRollbackWithoutReceipts` fails its `completion` check under CPU contention.

| Cores for 14 nodes and the clients | Machine's load average | Completed of 1,320 | Failed checks |
|---|---|---|---|
| 1, shared by three runs | about 80 | 73, 107, 122 | `completion`, and `G2` with verdicts 1 to 5 s late |
| 2, shared by three runs | 50 to 80 | 835, 995, 1,298 | `completion` |
| 2, one run | about 30 | 1,320 | none |

**Cause.** From the cheat on, no response is confirmed, so each call also performs the confirmation steps. That takes about 0.6 s in the passing run. In two histories from the second row it took 5 to 10 s, and every failed call started after the cheat. `G1`, which the test is about, passed in all seven runs.

**Still open.** The test needs about 2 free cores. Its workload and limits are unchanged. A [later check](checks-before-0.4.md#failures-on-starved-cores) traced the late verdicts.

**Cost.** None.

**Tests.** None was added: the failures are timeouts and late verdicts on a machine without the CPU time for the offered load.
