# Records show late times after a clock step

**Found by** the project's own records ([clock-steps.md](clock-steps.md)).

**How it showed.** After the validators' clocks had been an hour ahead, `verdicts`, the webhook and the dashboard dated new records up to an hour late, for 32 hours.

**Cause.** A record's time was the start of its block's slot, and slots keep a lead on corrected clocks.

**Fix.** A validator stores its clock's slot for each record whose slot leads it. That is an upper bound of the block's time, so readers take the one that more than a third of the validators vouch for.

**Rejected.** A time in the header or a new kind of record would break released clients. Capping the time at the reader's clock is right only for a record that is read at once.

**Regression.** An independent, model-run test of the fix found that `verdicts` took 45.8 s for 18 records with validators of the previous release, of which one was silent. Three silent current validators had a similar effect.
Only a successful query was cached, and each failing one waited for its 3 s timeout. A query now ends once too few validators can still report, and a failed page is not queried for 10 s. Its records keep their slots' times meanwhile.

**Cost.** One query of all validators for each followed verdict, or for each 256 listed records.

**Limits.** Records from before the upgrade keep the slot's time. So does one for which too few validators answer, or have kept their disks. Records made while the clocks are wrong have those clocks' time.

**What no fix can cover.** Nothing stored the time of a record from before the upgrade. A time that at most a third of the validators report is what faulty ones could report for any record, and accepting it would let them predate a conviction.
Bounding a record by a later record's stored time was considered too. If the clocks were later set back by mistake, it would predate every earlier record, whose times were right. The slot's time is at least a true upper bound.

**Tests.** `TestRecordHasItsTimeThatOneValidatorKnows` is the expected failure. `TestSilentValidatorsDoNotDelayEachRecordTime`, `TestRecordAfterAClockStepHasTheTimeOfItsBlock`.
