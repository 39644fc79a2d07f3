# Refused and superseded large values stayed on every replica

**Found by** two independent, model-run tests, of the servers' storage and of leads from reading the code.

**How it showed.** Values that `_max_stored_bytes` refused filled the disks, and a quiet log kept superseded values after their entries were pruned.

**Cause.** A value was pinned before the check of the quota, and only 1,048,576 further entries ended a pin.

**Fix.** A large value is left out of its submission if its version or the quota would refuse it. A pin names its write, and ends once that version is taken, because every later reference of that write is then refused.
A replica refuses a pin above about 1 GiB of unapplied values, so concurrent writes cannot fill its disk past the quota. Large values then go through the Raft log until pins end.

**Rejected.** Ending a pin at a refusal, or after some time, is unsafe: a repeated submission may be accepted later, and every replica would wait for a value that none has.

**Incomplete at first.** A value stayed for those entries if its write passed that check and then timed out, or lost the quota to a concurrent write. Even then its file stayed until the next pruning, of which a cluster has none in its first week.

**Second fix.** A pin lasts for a minute of the log's recent growth, and at least 4,096 entries. A replica that has had pins for 30 s adds 40 ticks a second to a quiet log, and deletes a value when its pin ends.
The rule for references is unchanged, so safety still depends on no clock. With a bucket, the value moves there instead, and stays.

The expected failure demanded the deletion right after the refusal, which is the rejected option. It now requires the value to stay until the reference has expired, and then to be gone.

**Cost.** The route between peers has changed, so large values go through the Raft log during a rolling upgrade. A replica that has not applied a large write's predecessor yet answers 503, and the SDK repeats the write.
So does one whose reference a sudden burst has overtaken. A lost write costs a quiet log 4,096 ticks, or up to 1,048,576 if the log was busy before.

**Tests.** `TestRefusedLargeValueIsNotStored`, `TestPinEndsWhenItsVersionIsTaken`, `TestValuesOfUnappliedWritesAreBounded`, `TestPinEndsAfterTheQuotaRefusesItsWrite`,
`TestPinLifetimeFollowsTheGrowthOfTheLog`, `TestValueOfALostWriteIsDeletedFromAQuietLog`.
