# The leader ignored the resends of a submission that it had dropped

Known from the project's own [code review](code-review.md). A submission that waited 1 s in the proposal window was dropped, but its fingerprint stayed. Every resend then counted as a duplicate, and the write got 503 even if the window had room again.

## Fix

A dropped submission admits one copy at a time. No copy waits beyond 7/8 of the origin's timeout, counted from the first: a write proposed later would only add to the overload.
Under overload, a resend now occupies the queue for up to 750 ms more.

## Test

`TestWindowTakesTheResendOfADroppedSubmission`.
