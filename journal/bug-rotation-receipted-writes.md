# A key rotation on a slow link dropped receipted writes

**Found by** an independent, model-run test of the data tools.

**Symptom.** Behind one value of 16 MiB at 20 Mbit/s, the successor lacked up to three writes whose `put` had exited 0.

**Cause.** The aggregators gave their last heads before the servers stopped taking writes, and the download of the later entries gave up silently after 5 s.

**Fix.** The command asks for the last heads only when the retirement is final, k blocks after an honest server has stopped, and fetches the values under them without a time limit. Entries that only a server has get a minute, and then a warning.

**Cost.** One more round trip during the outage.

**Tests.** `TestLongRotationKeepsWritesUntilTheServersStop`.

## Entries that only a server had were still dropped

The project's own records listed the limit of a minute. The download in fact ended after its first round, which requires 4 MiB/s, because the aggregators had answered that they lack the entries.

It now goes on at 16 KiB/s or more, and `migrate` stops if entries remain. A provider could use either to prolong the outage, so a conviction, `--delete-missing-values` or `--skip-unconfirmed-entries` selects the old limits and the warning. The command also warns if no server answers. `TestCatchUpFetchesUnsavedEntriesFromASlowServer` shows the download.
