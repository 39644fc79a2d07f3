# In `depth` mode a partition flipped final verdicts

**Found by** the project's own manual, as an assumption; an independent, model-run test reproduced it.

**Symptom.** After a partition of 4 against 3 validators, two epochs were final as `unverified` and later as `consistent`.

**Cause.** A block was final with k descendants by more than a third of the validators, which both sides had.

**Fix.** A validator also requires that a majority has built on the block. The proofs are unchanged, so stored ones verify.

**The mode cannot be made safe.** A correct leader signs blocks on branches that it later leaves, so no set of block signatures shows which branch won. Anybody who has the smaller side's blocks can still assemble a proof, and one faulty leader can complete a shorter branch. A majority can also lose a branch if the sides of a partition change. Only votes that lock prevent these, which is `quorum` mode, and the mode is part of the ledger's ID. So `init` refuses `depth` outside a devnet, and existing ledgers have a known issue.

**Cost.** Finality takes 16 blocks instead of 12 with 31 validators, and pauses with half of them down. Two tests expected exactly k blocks and now expect exactly that depth. The test of the halt gives the losing branch to a majority, since a minority no longer finalizes.

**Tests.** `TestPartitionFinalizesAtMostOneSideInDepthMode`, `TestInvalidDescriptionsAreRefused`. `TestAbandonedBranchHasNoProofInDepthMode` is an expected failure.
