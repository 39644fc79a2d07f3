# A bucket outage made an honest provider `unverified`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The bucket stopped answering during an import of large values, while the aggregators lagged. No later write was saved, and every epoch was `unverified`.

**Cause.** A server deleted its local copy as soon as it had read the object back, whether or not the aggregators had the value. Their value journal stopped at that entry.

**Fix.** A server moves a value only once a final `saved` head covers every write of it, and no pin announces another one. It checks again under the writer's lock before it deletes the file. An aggregator that lags behind `saved` can get the value from the others.

**Cost.** Values reach the bucket a few seconds later, and stay on the servers' disks while nothing is saved. So does a pinned value whose write is never ordered, until its pin ends.

**Tests.** `TestUnsavedValueStaysOnTheLocalDisk`, `TestBlobIsSavedOnlyOnceAllItsWritesAre`.
