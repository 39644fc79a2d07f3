# Refused and superseded large values stayed on every replica

**Found by** two independent, model-run tests, of the servers' storage and of leads from reading the code.

**How it showed.** Values that `_max_stored_bytes` refused filled the disks, and a quiet log kept superseded values after their entries were pruned.

**Cause.** A value was pinned before the check of the quota, and only 1,048,576 further entries ended a pin.

**Fix.** A large value is left out of its submission if its version or the quota would refuse it. A pin names its write, and ends once that version is taken, because every later reference of that write is then refused.
A replica refuses a pin above about 1 GiB of unapplied values, so concurrent writes cannot fill its disk past the quota. Large values then go through the Raft log until pins end.

**Rejected.** Ending a pin at a refusal, or after some time, is unsafe: a repeated submission may be accepted later, and every replica would wait for a value that none has.

**Still open.** A value stays until its version is taken or the 1,048,576 entries have passed, if its write passes that check and then times out, or loses the quota to a concurrent write.

**Cost.** The route between peers has changed, so large values go through the Raft log during a rolling upgrade. A replica that has not applied a large write's predecessor yet answers 503, and the SDK repeats the write.

**Tests.** `TestRefusedLargeValueIsNotStored`, `TestPinEndsWhenItsVersionIsTaken`, `TestValuesOfUnappliedWritesAreBounded`. `TestPinEndsAfterTheQuotaRefusesItsWrite` is the expected failure.
