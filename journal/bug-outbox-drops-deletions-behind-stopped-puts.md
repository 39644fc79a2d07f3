# Stopping a put could drop the deletion behind it

Both cases were found by an independent, model-run test.

| Sequence | Result | Cause |
| --- | --- | --- |
| A migration loses a put and a later deletion of its key. The user cancels the put | The cancellation succeeded, but withdrew the deletion and wrote the old value again | Only queued writes moved down. The deletion had been sent to the replaced log, so it counted as a gap |
| Two puts each have a conditional deletion behind them, and the servers have no space | The second deletion failed, and the second put applied once there was space | Only the first deletion was allowed to move down |

**Fix.** No server can apply a signature for a replaced log, so those writes move down too if only stopped writes have the missing versions. Every deletion behind a put without space may move.

**Rejected.** The cancellation's replacement could take the put's version ahead of the deletion, so that no version changes. But writes are sent in the order of their creation, and an interrupted cancellation would block the deletion.

**Cost.** The original of a copied store may now have moved such a write. After a restart, it is therefore `superseded` instead of `failed` if no node retains one of the lower versions that it could have got.
Applying that rule without a restart too made the model report an outcome that was needlessly unknown.

**Tests.** `TestCancellationOfALostPutKeepsTheLaterWrites`, `TestPutWithoutSpaceFailsNoSecondConditionalDeletion` and `TestBackupFailsNoLostWriteThatMovedDown`. TypeScript replays their traces.
