# Servers do not serve after a restart if over f aggregators are lost

**Found by** an independent, model-run test of the fixes to the servers.

**How it shows.** Most voters restart with intact disks, and refuse until a quorum of aggregators runs.

**Cause.** It is the cost of [bug-majority-of-lost-disks.md](bug-majority-of-lost-disks.md). Only a quorum of aggregators proves that the log has every confirmed checkpoint.

**Not fixed.** An intact disk and a backup look alike. Of four aggregators, the two lost ones and a faulty third may be the only ones that cosigned the last checkpoint, and the ledger trails it.
Serving would then contradict a confirmed write. Without a quorum nothing is confirmed or saved either, so only calls without `require` would gain.

**Failed attempt.** With f + 1 recovered aggregators as the proof, the expected failure passes, and `TestLedgerAloneDoesNotProveTheLogCurrent` and `TestStoredViewsCompleteTheCheckInALedgerOutage` fail.
The first gives the replica the same answers as the expected failure does, so no rule satisfies both.

**Recovery.** With real processes, service resumed within a second once one lost aggregator had started on an empty disk, and also after `migrate --without-aggregators`. Both kept the saved and the confirmed write.

**Test.** It is an inherent limit. The case "two responses" of `TestLeaderContinuesTheLogOfAQuorum` asserts the refusal.
