# The dashboard showed what it did not know

**Found by** an independent, model-run review of the dashboard.

**Symptom.** A covered `unverified` epoch looked like an open alarm, forks were 0 without validators, "Next verdict" named two epochs, and a forged value was "served 12, current 12".

**Cause.** The selected record had no coverage, missing reports were summed as zero, the table and the sentence chose their epochs separately, and only versions were compared.

**Fix.** The page derives the coverage from the verdicts that it has, or names the command that shows it. It says "Unknown" without validators, names one epoch, and marks a differing record.

**Cost.** None.

**Tests.** `dashboard.test.ts`: the dashboard shows only what it knows.

## Two further cases

**Found by** an independent, model-run test of the clients and connectors.

Without any server, the page showed "0 reads/s" and "0 ms cosigning lag". It now shows "unknown". For a moment after a migration, it called the successor convicted, because the diagnosis lags behind the ledger's state.
It now keeps the previous log until the diagnosis has the successor.

**Tests.** `TestLoadIsUnknownWithoutAnyServer`, `TestSnapshotDescribesTheLogOfItsDiagnosis`, "the dashboard shows no load of servers that do not answer", and `dashboard-migration.test.ts`.
