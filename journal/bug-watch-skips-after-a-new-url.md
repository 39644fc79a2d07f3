# Bug: `watch` skipped changes when the webhook's URL changed

Found by an independent, model-run test. The receiver refused an expired token in the URL, and the operator restarted `watch` with the new one. It started from the log's end, so the undelivered changes were lost without a message.

**Cause.** The cursor's file was named by the prefix and the URL, and a missing file means a first run.

**Fix.** A prefix has one cursor for a webhook and one for plain output, so that a look at the terminal does not consume the receiver's changes. A file of the fourth release is renamed at the first run with its URL. A test of this fix showed that the gap remained if the URL changed together with the upgrade, so such a run now exits 1 and names the unclaimed file.

Keeping a cursor for each URL and starting a new one from the others was rejected. The latest of them can skip changes, and the earliest is pruned after two rotations. Two receivers cannot share a state directory anyway, because a watch holds its lock.

That was a wrong guess: a later independent test had two receivers take turns on one directory. After the upgrade, the second resumed from the first one's cursor and lost three changes. A receiver whose own file of the fourth release still exists now keeps using it.

Tests: `TestWatchResumesWithoutAGap`, `TestWatchKeepsTheCursorsOfTwoReceiversOfTheFourthRelease`, `TestWatchKeepsTheCursorThatTheFourthReleaseNamedByItsURL`.
