# A test did not wait for the value that it read

**Found by** CI, where `TestReturningVoterCompletesAMajorityWithoutAMissedValue` failed once under the race detector with "still fetching the value".

**Cause,** from reading. The test waited for `lacks_values` to be false, which it also is for 5 s after a write has applied, so the wait returned at once. A read waits 1 s for a missing value. The fetch had just failed at both holders, and its next attempt could come later than that. The replica's 503 is right, and sends a client to another one.

**Fix.** The test also waits until the value is no longer missing. The voter must now fetch it without a read that asks for it.
