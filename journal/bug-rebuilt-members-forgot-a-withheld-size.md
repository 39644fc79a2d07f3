# After two members were rebuilt, a migration kept a thief's puts

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** The provider withheld a revocation and took the stolen key's puts. Two members then started from empty disks, one at a time, or were replaced. The migration replayed the puts. Had the two only restarted, it dropped them.

**Cause.** A member that adopted the revocation stated its own, later head as the size at which it had stopped, since its lost disk may have cosigned anything below that.

**Fix.** Summaries carry those sizes, also for a withheld policy. A confirmation by the lost disk has 2f other cosigners, and that member counts as one of the f faults, so the claims of any 2f peers bound it. Until its first cosignature a member lowers its size to that bound, in every configuration, but never below what its present disk has cosigned or served.
`migrate` also waits 5 s instead of 1 s for the last member if any has a pending deletion or policy, because one faulty member in the first quorum could void the bound.

| Rejected | Reason |
| --- | --- |
| Taking the size of the peer that sent the deletion | A faulty one could make a migration drop confirmed writes, or make the member accuse an honest server |
| Peers' claims without the member's own floor | After a plain restart, f faulty peers and f that lag would suffice |

**A wrong first version** used only the peers' latest summaries, for as long as the member stayed suspended. When a second member lost its disk later, its empty log lowered the first one's size below a confirmed head. 24 seeds of the model passed, and several of 300 failed. The first summary of each peer now also bounds the size.

**Tests.** `withheld_sizes_test.go`, and `TestDeletionModel`.

**Cost.** A member of the fourth release cannot decode an upgraded peer's summary while a deletion or policy is overdue.

**Left open,** and [fixed later](bug-rebuilt-members-forget-a-late-revocation.md). Members pass on only valid deletions. If a convicted log has applied the revocation late and over f members are then rebuilt, the size is lost.
