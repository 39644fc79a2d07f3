# Full disks delayed a cheated epoch's verdict to 3 epochs

**Found by** the project's own records, as a known issue.

**Symptom.** A dishonest provider can fill every aggregator's disk. The verdict of a cheated epoch then took up to 3 epochs, against a promise of 2.

**Cause.** A full member refused attestations, and so kept the window open for their retries.

**Fix.** Attestations [now have a bounded share](bug-attestations-fill-disks.md), so a full member takes them, and closes the window on time. It takes their unknown views until those overflow its table in memory, by which time the epoch cannot be `consistent` anyway. It refuses attestations only when three quarters of the reserve are gone, which the log's growth cannot cause.

**Not fixed.** An honest provider with `signs_unconfirmed` is still `unverified` if over f disks are full: members that cannot replay cannot tell it from a provider that has filled them to hide a fork. Neither its puts nor attestations fill them any more, so that takes another program on the disk, or hours of replacements at the allowed rate.

**Cost.** Up to a quarter of the reserve.

**Tests.** `TestCheatedEpochIsDecidedInTimeWhileFullDisksTakeAttestations`. `TestDiskReserveStopsGrowthAndKeepsSavedValuesAvailable` expects the refusal at the new threshold.
