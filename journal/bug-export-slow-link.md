# A value of 16 MiB could not be exported at 5 Mbit/s

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Every listing timed out.

**Cause.** A page had at most 20 s, whatever its progress.

**Fix.** Its bytes extend the timeout at the listing's minimum throughput.

**Cost.** A source can pad a page to keep a listing waiting, once per round.

**Tests.** `TestLongExportOfLargeValueOnSlowLink`.
