# The checker refused a forced deletion, depending on the order of two operations

**Found by** the full-size run of the outages in [time-budget-connections.md](time-budget-connections.md).

**Symptom.** Linearizability, G2 and G8 failed 11 or 12 times: "the write of version 619275 implies version 619273, which no client wrote". G1 passed.

**The history was right.** The key had version 4. A deletion timed out while two aggregators were down, and its forced copy was saved as version 619274. The next put got 619275, and every later read returned that or a later put. All 1,560 skips of the run belong to a recorded deletion.

**Cause.** `listForceableDeletions` decides whether a version was reached without a skip, by comparing it with the previous successful operation. If a read of 619275 was sorted before the put of 619275, that operation was the read. The deletion then counted as an ordinary one, and nothing explained the skip.

**Fix.** It compares with the greatest lower version. The same 12.2 million operations then pass every check.

**Test.** The two cases "above a failed call's copy" of `TestLinearizerAllowsEachDeletionToApplyOnce`.
