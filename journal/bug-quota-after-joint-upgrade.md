# A lagging voter diverged when all servers were upgraded together

**Found by** an independent, model-run test of the fixes to the servers.

**How it showed.** Two of five voters of the first release were down during a write above `_max_stored_bytes`. After all five had started with the new binary, those two exited as diverged.

**Cause.** If no voter knew where the quota starts, it applied to every batch ([bug-quota-during-upgrade.md](bug-quota-during-upgrade.md)). That is right only after the second release.

**Fix.** Before it converts a store of the first release, a replica records that the quota awaits its activation.

**Cost.** The quota then starts only once every peer runs.

**Test.** `TestStoreOfTheFirstReleaseAwaitsTheQuotaActivation`.
