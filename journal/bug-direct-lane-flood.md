# Anonymous clients can fill the direct lane (open)

Known from the project's own list of bounds. The contract takes few direct attestations per block, in order of arrival. After 480 with new keys and new views, another was not on the ledger an epoch later.
The aggregators' attestation queues can be filled likewise.

## Why it is open

A flooder's attestation looks like a victim's: each has a new key and a checkpoint that the server signed. Preferring views that a committed log does not contain would need proofs on the ledger,
and the provider, who gains most from the flood, can sign any number of such views. A fix needs identities or a price for clients. None was attempted.

A design that was not built: a flood of views that are not on the log prevents `consistent` by itself, so a useful flood has only views on the log. Aggregators can tell those apart, and could adopt the others from the validators' mempools.
That would end the wait of an accepted attestation, but not the refusals of a full mempool or queue.

A client that is not covered says so and keeps its attestation. It needs the lane only if it reaches no quorum of aggregators.

## Test

`TestFloodOfNewKeysAndViewsDelaysNoDirectAttestation` is expected to fail.
