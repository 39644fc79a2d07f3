# A restart of two aggregators stopped `saved` and verdicts for a time in proportion to the directory

**Found by** an independent, model-run test of large directories.

**Symptom.** With 14,000 large values in a bucket, two restarted aggregators cosigned at once, but nothing was saved or decided for 90 s. A million keys took 2 to 18 s, and the documented 500 GiB would have taken about 18 minutes. Every upgrade restarts all four.

**Cause.** Nothing recorded that the values had been complete. A node reported no size until it had decoded every record, and read or looked up every large value.

| Option | Assessment |
| --- | --- |
| Check in parallel | It is still in proportion to the directory |
| Trust a clean shutdown | A crash is when the delay hurts most |
| Compare each file's modification time | One `stat` for each of up to 15 million files, and nothing for a bucket |
| Store the saved size at which nothing was missing (chosen) | A start examines only later entries |

**Fix.** That size is stored without a sync, after the values that it covers. A listing removes it with the old records, and it is void once later entries are pruned. A start verifies the values after it, and lists the names of the local files, which finds a lost or partly copied directory. The full pass follows in the background, and readiness still waits for it.

**Cost.** For the length of that pass, a node may report new sizes while the content of a saved value is damaged, as a running node may between two passes. Each value is still checked when it is served.

**Not fixed.** Opening the store rebuilds the trie, at 3 s of CPU for each million keys, and the start scans the references of all large values.

**Tests.** `TestRestartCountsForNewEntriesBeforeItHasReadTheSavedBlobs`, `TestRestartFindsWhatIsMissingBesideItsCompleteSize`.
