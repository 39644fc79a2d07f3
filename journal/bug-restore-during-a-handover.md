# Voters restored during a handover asked only one group

**Found by** an independent, model-run test of the core. Restores every 2 s through a real handover did not hit it.

**Cause.** The voters compared their log with the group of the ledger's first open epoch. The new group cosigns before the old one's last epoch closes, and the old one after that while finality is late.
If the group that was asked lagged, the voters appended to a log without the last confirmed entries. Nobody would cosign that branch, so service ended until another restore or a migration.

**Fix.** The log must contain those of a quorum of each configuration in the ledger's state. An entry is loaded if each such group has a quorum that does not conflict with it, except a group that has pruned its index.

**Cost.** A restart of most voters during a handover needs 2f + 1 members of both groups, as the handover itself does.

**Test.** The cases with a new group in `TestLeaderContinuesTheLogOfAQuorum`.
