# Servers do not serve after a restart if over f aggregators are lost

**Found by** an independent, model-run test of the fixes to the servers.

**How it shows.** Most voters restart with intact disks, and refuse until a migration.

**Cause.** It is the cost of [bug-majority-of-lost-disks.md](bug-majority-of-lost-disks.md). Only a quorum of aggregators proves that the log has every confirmed checkpoint.

**Not fixed.** An intact disk and a backup look alike. Of four aggregators, the two lost ones and a faulty third may be the only ones that cosigned the last checkpoint, and the ledger trails it.
Serving would then contradict a confirmed write. Without a quorum nothing is confirmed or saved either, so the log needs `migrate` in any case.

**Test.** `TestRestartedVotersServeAfterTwoOfFourAggregatorsAreLost` is the expected failure.
