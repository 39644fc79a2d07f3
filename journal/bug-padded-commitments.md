# Padded transactions could keep direct attestations out of blocks

**Found by** a model-run reading of the code. It was shown in the block selection, not on a cluster.

**Symptom.** Two transactions of the server, of 24 and 76 writes, filled a block of 100 while a direct attestation waited.

**Cause.** Registered senders come first, and a sender's last transaction may exceed its quota of a quarter block, because large evidence must fit.

**Fix.** While direct attestations wait, registered senders leave them up to 8 writes of each block. The reserve is at most half of what the largest transaction leaves, so anonymous clients cannot exclude that.
A ledger with fewer than 90 writes per block therefore has less than the largest attestation needs. The selection is local policy, so no rule changes.

**Cost.** Up to 8% of a default block for registered senders, while they fill it.

**Tests.** `TestPaddedTransactionsLeaveCapacityForDirectAttestations`, `TestDirectAttestationsLeaveCapacityForTheLargestTransaction`.
