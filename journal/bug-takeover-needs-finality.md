# New aggregators served nothing if finality paused before their takeover

**Found by** an independent, model-run test of the fix for [aggregators that never start](bug-configure-accepts-wrong-role.md), which caused it.

**Symptom.** Two of four validators stopped after `configure` had returned. From the takeover until their return, no call was confirmed and no attestation acknowledged.

**Cause.** Only the ledger decided whether a new group may sign or may be skipped, and the group reports its start only k + 12 blocks before the takeover.

**Fix.** The replaced aggregators, which the handover needs anyway, also decide it. A member of the previous group 0 durably *commits* once a quorum of each new group answers it at the takeover, and says so in its summary.
After 2f + 1 commits the new members sign without a final start. A correction now needs `abort` reports from 2f + 1 of each replaced group. No correct member casts both votes, so both quorums cannot exist.
A member aborts only after it has heard from a quorum, and not if any of them has committed. That covers a commit that it lost with its disk.

**Rejected.** With an earlier start report, a group that failed after `configure` could not be corrected. With a start that is only at the tip, a fork could let a correction skip confirmed writes.

**Limits.** A member that loses its abort with its disk, and then follows only validators that lack it, counts among the f faulty ones.

**Cost.** During a pause, the takeover takes two more polls of the peers. A correction waits until the stall and then the aborts are final, about 2k blocks. One faulty replaced member can prevent it by claiming a commit.
Earlier releases refuse a summary with a commit. Aggregators store one more key.

**Tests.** `TestNewAggregatorsTakeOverWhileFinalityPauses`, `TestCorrectionCannotSkipAggregatorsThatSignedWithoutAFinalStart`, `TestAbortedAggregatorsSignNothingOnAnotherBranch`.
`TestNewAggregatorsSignNothingBeforeTheirStartIsFinal` asserted this bug, and now has two commits of four. `TestCorrectedListRestartsTheAudit` now posts the aborts.
