# One lost value stopped the whole directory

Traced by an independent, model-run test, from an intermittent failure of `TestLongRestoreRewritesValueThatTheBucketLost`.

**Cause.** Once the bucket and every member had lost a saved value, the members reported `log_withheld` and stopped cosigning until it arrived. The server signs last, so every read failed, and with it the restore that would have written the value again.
The test passed only if its import came before the reports. With a delay of 12 s it failed in 3 of 3 runs.

**Fix.** While a saved value is missing, only entries and commitments keep that suspension. The epochs are still `unverified`, and an unsaved write still needs its value or a certificate.
`TestLostSavedValueIsReportedAndSuspendsNoMember` fails without that.

Not reporting the loss was rejected on paper: the epochs would get no verdict at all.
