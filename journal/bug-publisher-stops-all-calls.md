# One publisher could stop all calls by filling the aggregators' disks

**Found by** an independent, model-run test on small file systems.

**Symptom.** With 900 MiB for each aggregator, a publisher wrote 84 values of 8 MiB. Every read then failed, verdicts waited, and no deletion could free the space.

**Cause.** An aggregator [pauses at its reserve](bug-aggregator-disk-fills.md), and then replays no deletion. An honest server did not know the aggregators' free space, and `_max_stored_bytes` is not set by default.

**Fix.** An aggregator reports low space at 1.5 times its reserve, and then deletes replaced values as early as it may. Each replica asks every 250 ms while it gets writes.
While over f members of a group report low space, it refuses the writes that can grow the directory, so f faulty members cannot stop them. The owner can still revoke a publisher and set the cap.
In the same run, the 74th put is refused, reads and deletions succeed, and puts resume 2 epochs after the deletions.

**Failed attempts.** Failing every request with such a write also blocked deletions, because a client sends its pending puts with them.
Refusing each write inside a verified response kept a Go client's large put going for over 120 s, because each upload postponed its timeout. So the request fails only if all its writes are refused.

**Incomplete at first.** An independent, model-run test of the fix showed that a refused put blocked the deletion of its key, which waited behind it, and that its cancellation was refused too. `status` named no problem.
Cancellations are now accepted, and so are small replacements of current values, at 4 KiB/s on each replica after a burst of 1 MiB. `status` reports `disk_low`.

**Still open.** A dishonest provider ignores the report, and replacements and [cancellations](bug-unchanged-puts-fill-low-disks.md) still add up to 9 KiB/s on each replica. The margin of 512 MiB can also go to values that the aggregators have yet to fetch, or to attestations, which anyone may send.
A full aggregator cannot tell those causes apart, and blaming the provider made an honest one `unverified`. It confirms nothing, so no stale read reaches a client under `require`, but a cheated epoch's verdict waits.

**Cost.** One route. Puts stop 512 MiB earlier. Nodes of earlier releases neither ask nor report.

**Tests.** `TestGrowthIsRefusedWhileAggregatorDisksAreLow`, `TestLowDiskIsReportedAndFreesReplacedValues`. `TestFullDisksDoNotDeferACheatedEpoch` is the expected failure.
