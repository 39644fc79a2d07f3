# A disk error during a start caused a panic, a usage error or no exit

**Found by** a model-written test that fails each kind of write and sync in each role.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A validator or aggregator panicked with `integer divide by zero` or `element has outstanding references` | A failed `pebble.Open` frees its caches while its background jobs read tables | Such an error ends the process with exit code 1 before Pebble sees it |
| Any store panicked at a failed sync of its directory, also in a later flush | Pebble panics there when it moves a marker file | That error always ends the process with exit code 1 |
| A node that could not write `node.json` exited with code 2 | Every error of `node.Open` counted as one of the configuration | That of a full or failed disk gives code 1 |
| An aggregator stayed ready after a failed write of its empty attestation file | Only the next attestation reported that error | The start writes the file's first byte |

**Failed attempt.** The first fix of the panic applied only after the start had written a table. The test then showed a panic in a start that wrote none.

**Cost.** The test takes 90 s, and needs Linux 5.19. It reaches neither pruning nor snapshots, which have their own tests. `-disk-fault-depth` also fails the later calls of each kind.

**Tests.** `TestFailedWriteAfterTheFlushOfAStartEndsTheProcess`, `TestFailedSyncOfAMarkerEndsTheProcess`, `TestLongDiskFaultsInEveryRole`.
