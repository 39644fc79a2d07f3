# In `depth` mode a partition flipped final verdicts

**Found by** the project's own manual, as an assumption; an independent, model-run test reproduced it.

**Symptom.** After a partition of 4 against 3 validators, two epochs were final as `unverified` and later as `consistent`.

**Cause.** A block was final with k descendants by more than a third of the validators, which both sides had.

**First fix, incomplete.** A validator also required that a majority has built on the block. A majority can still lose a branch if the sides of a partition change.
And a correct leader signs blocks on branches that it later leaves, so anybody with the smaller side's blocks could assemble a proof, and one faulty leader could complete a shorter branch.
This file then said that the mode cannot be made safe, because it is part of the ledger's ID. That was wrong: the ID fixes the name of the mode, and the rules version can change its meaning.

**Fix.** From rules version 3 on, the validators of such a ledger vote, and finality needs a lock. Verifiers accept both forms of proof there, so stored ones verify.
Leaders sign another statement from then on. No correct validator therefore adds a signature to a proof of the old form, which needs one.
The first vote is a skip vote from the final block, because no block is justified yet. `init` still refuses `depth` outside a devnet.

**Rejected.** A leader could sign `block` only once the parent is locked, which would keep released verifiers working. Finality would take 7 blocks more, and one leader that withholds that signature would stop it.

**What no fix can cover.** Take a branch that correct leaders signed and abandoned before the upgrade, extended by a faulty one. The same bytes are a genuine stored proof in a run in which that branch won.
An offline verifier has nothing else, so it accepts both or neither. `verify` accepts them and states how many faults the proof tolerates. A new export of the record has votes.

**Cost.** Released nodes, clients and verifiers cannot check the proofs of an upgraded `depth` ledger, so its last validators are upgraded last. Finality needs over two thirds of the validators.
Before the upgrade it takes 16 blocks with 31 validators, and pauses with half of them down. Rolling upgrades of real processes from both releases kept every epoch `consistent`, in one run each.

**Tests.** `TestAbandonedBranchHasNoProofInDepthMode`, `TestChangingSidesFlipNoFinalBlockInDepthMode`, `TestUpgradedDepthLedgerRestartsFromAnyDisk`, `TestProposalBeforeTheUpgradeIsRefused`,
`TestPartitionFinalizesAtMostOneSideInDepthMode`, `TestInvalidDescriptionsAreRefused`. The first used to sign with the correct leaders' keys, and now takes the signatures that they published.
`TestBranchAbandonedBeforeTheUpgradeHasNoProof` is the expected failure.
