# A tree export exited 0 although the disk refused its writes

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** On a thin-provisioned volume whose pool had filled, the export succeeded and held only zeros.

**Cause.** It relied on `sync(2)`, which reports no error.

**Fix.** Every file and directory is synced.

**Cost.** One sync per file; the time was not measured.

**Tests.** `TestTreeExportReportsFailedSync`.
