# A killed `migrate` resumed without some of the successor's files

**Found by** an independent, model-run test of the data tools.

**Symptom.** The rerun retired the log and exited 0 without some `node.yaml` or `node.key`.

**Cause.** The files are written in parallel, and two of them were taken as proof of all.

**Fix.** A list of the files exists until all are written. A rerun that finds it deletes them and starts again, as `init` now does too. The trial checks the nodes' files, and the links to `initial-state.bin` are synced before `migration.json`.

**Cost.** None.

**Tests.** `TestRerunCompletesInterruptedSuccessor`. No test covers the syncs.
