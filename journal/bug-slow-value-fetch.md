# One paused peer cost a recovering voter 5 s for each large value

**Found by** an independent, model-run test of the servers' storage.

**How it showed.** A voter with an old disk fetched 11 of 50 values in a minute.

**Cause.** It asked the peers in key order for every value.

**Fix.** It starts with the peer that provided the previous value.

**Cost.** None. The first value still waits for the timeout.

**Test.** `TestFailedPeerIsNotAskedForEveryValue`.
