# Accepted ledger parameters make an honest provider unverified

**Found by** an independent, model-run test of the core.

**How it showed.** With `deadline_blocks: 1` and the least `epoch_blocks`, every epoch with writes was `unverified` with `commitment_missing`, without any fault.

**Cause.** The grace period is taken from an epoch's spare blocks, so it was 0. One report then decided the epoch before the server could see it close and commit, which takes 2 blocks.

**Fix.** A new ledger needs a deadline of 4 blocks, which is what the simulator runs. Outside a devnet it also needs 1 s, about three election timeouts. A genesis file is fixed for life, so stored ones still open, and the aggregators lengthen their grace period until both together have 4 blocks.

**Tests.** `TestInvalidDescriptionsAreRefused`, `TestShortDeadlineOfAnEarlierReleaseAllowsForALateCommitment`.

**Cost.** On such a stored ledger, `unverified` can come up to 3 blocks after the 2 epochs.
