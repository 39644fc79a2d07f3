# After a split, restarts of the members cost confirmed writes

**Found by** an independent, model-run review of the journal, which named it as [the cost of an earlier fix](bug-wiped-members-give-last-heads.md).

**Symptom.** Over f members restarted after a conviction for a split. `migrate` then needed `--delete-conflicting-keys` for a key with writes on both branches, which deleted the confirmed one too.

**Cause.** A restarted member cannot tell that its disk is current, so its last head does not count against the other branch. The migration had no other evidence, although the members had known the confirmation before their restart.

**Fix.** A member stores the latest cosignatures at a conviction, and returns them with its last head. If they confirm one branch beyond the fork and not the other, the other's writes lose.

**Tests.** `TestCosignaturesDecideASplitAfterEveryMemberHasRestarted` and `TestLastHeadHasTheCosignaturesFromBeforeAConvictionAndARestart`.

**Left open.** If one member is also silent, `migrate` still needs `--without-aggregators`. Three restarted members see the same as three restored ones whose silent peer holds the only copy of a confirmed write, so only the owner can accept that. The flag loses nothing after mere restarts.
If the cosignatures are incomplete, as when a member restarted before the conviction and a faulty one withholds its own, the conflict remains.
