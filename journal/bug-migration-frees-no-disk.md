# A migration did not free a full aggregator's disk

**Found by** a model-run reading of the code.

**Symptom.** An aggregator that the old log had filled stayed at its reserve for the successor, and so confirmed nothing.

**Cause.** It deleted earlier logs only once it was ready and the successor was `consistent`. A full node is not ready and reports no `ok`.

**Fix.** A full node deletes them once it has verified the successor's saved records and values on its own disk, or the successor is `consistent`. It deletes the old values first, and the old entries and attestations only if it is still full a round later.
At first that needed `initial-state.bin`, because a full node fetched nothing. It may now fetch a successor's saved state into three quarters of its reserve.

**Cost.** The old log's operations then have no proof from that node. A round of retention takes up to a minute.

**Not covered.** The successor's initial state must fit into the free space, of which the reserve is at most 1 GiB.
Deleting keys frees nothing on a full node, because it replays no deletion, and may drop a value only once its replacement is saved. So [servers stop the growth earlier](bug-publisher-stops-all-calls.md).
Verdicts wait for as long as over f nodes are full. They cannot tell a provider that filled them from a publisher, and `overdue` reports [made honest providers `unverified`](bug-aggregator-disk-fills.md). They confirm nothing new meanwhile.

**Tests.** `TestMigrationFreesAFullDisk`, `TestFullDiskKeepsEarlierValuesWithoutTheSuccessorsState`, `TestFullDiskIsFreedWithoutTheInitialStateFile`. All simulate the free space. `TestFullDisksDoNotDeferACheatedEpoch` is the expected failure for the waiting verdicts.

## A full node that takes deletions

A trial let a full node replay pages without a put. `TestFullDiskTakesADeletion` then passed, and failed again with one put of one byte ahead of the deletion. It was not kept, because it would only have satisfied the test.

No such rule can help against a dishonest provider. A member cosigns only a prefix of the log, with its values, and the provider chooses the order: for any limit, it puts more than that ahead of the deletion. It can also stop all calls without filling any disk, by not answering.
That argument does not cover the successor's initial state. The old log's values must stay until it is verified, so it needs room for a second copy unless the two logs share files, which was not tried. Added space or new aggregators provide that room.
