# Servers that reach too few validators make an honest provider `unverified`

**Found by** an independent, model-run check of recorded requests against the promises.

**How it shows.** The servers reached 1 of 4 validators for 2.5 epochs, and every aggregator and client. An epoch became `unverified`, and reads failed.

**Cause.** `answerCommitment` takes the epoch from the replica's own last tip, and refuses without one. An aggregator's request names no epoch, so it cannot relay a later commitment.

**Not fixed, and not attempted.** The request must carry the epoch with a proof, or the servers must follow the ledger through the aggregators.

**Test.** `TestServingReplicaProvidesACommitmentWithoutTheLedger` is the expected failure. It shows the refusal, not the outdated epoch.
