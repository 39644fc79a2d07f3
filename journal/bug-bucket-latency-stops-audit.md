# With a slow bucket, lagging aggregators never caught up

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a bucket that answers in 100 ms and 20 values of 40 KB a second, one pause of the aggregators for 20 s ended `saved` and made the epochs `unverified`.

**Cause.** That of [the outage](bug-bucket-outage-stops-audit.md). Also, a page of entries or records loaded its objects one after another, which gave 10 values a second.

**Fix.** Unsaved values stay on the local disk, and a page loads up to 16 objects at a time. It still ends before the first value that fails.

**Cost.** One page may take 16 of the 512 slots for bucket reads.

**Tests.** `TestPageLoadsSharedValuesConcurrently`.
