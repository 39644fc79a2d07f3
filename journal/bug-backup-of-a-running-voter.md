# Backups that followed the manual did not open

**Found by** an independent, model-run test of the manual on real processes.

**Symptom.** A `tar` of each running voter took 37 s under writes, and none of the three opened. Copies that took 12 s had worked. The servers refused the damaged stores, so no write was lost, but only a migration was left.

**Cause.** The manual asked for backups of `data/`, and did not say that a copy must be of one instant. A compaction deletes and adds files during a slow one.

**Fix.** It now requires an atomic snapshot or a stopped voter. The same `tar` of paused voters restored the service in that test.

**Test.** `TestRestoreAfterProcedure` restores such backups. No test can check the manual's wording.
