# Servers that reached too few validators made an honest provider `unverified`

**Found by** an independent, model-run check of recorded requests against the promises.

**How it showed.** The servers reached 1 of 4 validators for 2.5 epochs, and every aggregator and client. An epoch became `unverified`, and reads failed.

**Cause.** `answerCommitment` took the epoch from the replica's own last tip, and refused without one. An aggregator's request named no epoch, so it could not relay a later commitment.

**Fix.** After an outdated answer or a 503, the aggregator asks again with its tip's epoch, signed, and its latest finality proof.
The server commits in that epoch only as far as the proof or f+1 members of group 0 show it. A commitment for a future epoch could later hide an outage of the provider, so one claim never counts.
The proof alone would fail while finality pauses. The claims alone would fail for a lone suspended aggregator, or one that the server does not know.

**Cost.** A second request to such a server. Anyone can make a server verify one finality proof per request. Servers and aggregators must both be upgraded.

**Tests.** `TestServingReplicaProvidesACommitmentWithoutTheLedger`, `TestFaultyAggregatorGetsNoCommitmentForAFutureEpoch`, `TestAggregatorsShowTheEpochToAServerWithoutTheLedger`.
