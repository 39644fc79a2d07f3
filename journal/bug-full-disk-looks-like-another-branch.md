# A member with a full disk accused an honest provider

**Found by** seed 3001634 of the deterministic simulator, in a sweep of new seeds.

**Symptom.** Two members' disks filled at different sizes, and the faulty member cosigned nothing and reported every epoch overdue. The epoch was `unverified` with `commitment_missing`. It should only have waited.

**Cause.** A member reports a head that it has cosigned and that no commitment covers, if a peer shows [another branch](withheld-checkpoints.md): a signed proposal that its own log keeps lacking. A member with a full disk fetches nothing, so it lacked the longer proposal of its own branch. Its report and the faulty member's made f + 1, and the others followed.

**Fix.** While its disk is full, a member takes no proposal beyond its log for another branch. One within its log that differs still counts, and it still follows f + 1 reports.

**Cost.** If a provider has split the members and filled their disks, the `unverified` waits for free space. No `consistent` verdict can come meanwhile, because the rule for `ok` is unchanged.

**Tests.** `TestMemberWithAFullDiskTakesALongerProposalForNoOtherBranch`, and the seed in `TestKnownFailingSeeds`.

The manual's command for a seed's trace passed `-trace` to `go test`, which wrote a runtime trace to the file `-v` and ran 100 other seeds. It now uses `-args`.
