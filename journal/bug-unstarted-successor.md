# If a successor's servers never started, its aggregators provided nothing

**Found by** an independent, model-run test of situations from public bug reports.

**Symptom.** `export`, and `migrate` without the first mirror, failed.

**Cause.** The aggregators' `initial-state.bin` had no values, and a listing needed a checkpoint.

**Fix.** All nodes get one file, with the values in the order of a listing, and an aggregator stores them at its start. While a successor has saved nothing, a listing may be its initial state.

**Cost.** The values are copied to each aggregator's host during the outage, instead of being fetched after it.

**Tests.** `TestLongMigrationFromUnstartedSuccessor`.
