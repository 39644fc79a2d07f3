# The provider or a publisher could fill every aggregator's disk

**Found by** the project's own records.

**Symptom.** The aggregators would exit, and with them the saved values and a migration would be unavailable.

**Cause.** Entries, values, views and receipts have no bound, and none can tell abuse from growth.

**Fix.** Below a reserve of free space the node stores no further entries, values, attestations, unknown views of clients or receipts that do not convict. It reports no `ok` and is not ready. It still serves its data, posts evidence, and answers a migration.

At first it also posted `overdue` reports. An independent, model-run test on small file systems showed that one publisher could then make an honest provider `unverified`. A full node now posts none, and `status` counts it as down.

A second such test freed the disks after over 4 epochs, and two epochs became `unverified` during the replay of the backlog. A full node follows the ledger, so it had counted no downtime, and its deferrals had expired.
The blocks with a full disk now count as an absence, also across a restart.

**Cost.** 1 GiB, or a quarter of a smaller disk. The attack still stops confirmations and delays verdicts. Views from the ledger and from peers' summaries are still stored. The test simulates the free space.

**Tests.** `TestDiskReserveStopsGrowthAndKeepsSavedValuesAvailable`, `TestFullDisksDelayTheVerdict`, `TestBacklogAfterFullDisksIsNotOverdue`, `TestLogThatIsWithheldAfterFullDisksIsOverdue`.
