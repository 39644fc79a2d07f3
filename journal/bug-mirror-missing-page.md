# Without one page file, a mirror exported a revoked key as complete

**Found by** an independent, model-run test of situations from public bug reports.

**Symptom.** The export exited 0 with an `as_of` after a saved deletion that it lacked.

**Cause.** `as_of` was stored without the head that it describes, and pages after a gap were ignored silently. Abandoning a branch also dropped the saved entries of its first page.

**Fix.** The mirror stores the saved head with `as_of`. An export fails unless the pages lead to that head without a gap. An abandoned page leaves its saved part.

**Cost.** `--allow-incomplete` is needed to export a damaged mirror. One that an earlier release stopped has no head, so the loss of its last pages goes unnoticed until it runs again.

**Tests.** `TestMissingPageVoidsAsOf`, `TestAbandonedPageKeepsItsSavedEntries`.
