# A full direct lane kept a victim's view from the audit

**Found by** the project's own list of bounds.

**Symptom.** After 480 attestations with new keys and new views, another was not on the ledger an epoch later. A victim that reached no aggregator got no conviction.

**Cause.** The contract takes as few as two direct attestations a second, in order of arrival, and aggregators learned their views only from blocks.

**Fix.** A validator keeps the latest 16,384 distinct views of the direct attestations that it has verified, even if its mempool refuses them. Each aggregator reads up to 4,096 a second from each validator.
A view on the log costs it one lookup. Any other prevents `consistent` by itself, so a flood of those hides nothing.

**Still open.** The attestation itself waits or is refused, so its client reports it as not covered and keeps it. Enough calls also fill the validators' queue before any verification, and the aggregators' queues.
No order of service can prefer the victim there: each attestation has a new key and a checkpoint that the server signed, and a validator has no log. That needs identities or a price for clients.
Raising the lane's capacity would make the ledger's cost grow with the clients.

**Cost.** One route, one query a second for each pair of aggregator and validator, and about 4 MB on a validator under a flood.

**Tests.** `TestQueuedViewsIncludeThoseOfARefusedAttestation`, `TestViewThatOnlyAValidatorListsConvicts`, `TestQueuedViewsAreDistinctBoundedAndPaged`. `TestFloodOfNewKeysAndViewsDelaysNoDirectAttestation` is the expected failure.
