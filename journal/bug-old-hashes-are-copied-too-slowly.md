# A new aggregator copied old log hashes too slowly

**Found by** the project's own records, as a known issue.

**Symptom.** A node without a disk fetched every old leaf hash through range proofs. Its source loaded each tile of 256 hashes from the bucket, one after the other. A year of Woodvale's log, 126 billion entries, would have taken about 15 days, during which the node is not ready.

**Cause.** Proofs were the only route to old hashes, and a proof stops at its first archived tile.

| Option | Assessment (calculated) |
| --- | --- |
| Load a proof's three tiles at once | Three times as fast, with as many requests to the bucket |
| Load the whole object at each miss | Any anonymous client could cause downloads of 2 MiB |
| A route for whole objects, for registered nodes (chosen) | One request for 65,536 hashes. The receiver already verifies a page by the head that it ends at |

**Fix.** The follower asks for four groups at once, and uses proofs only for the last, partial group and with a source of an earlier release. It pauses while its disk is low and the copied groups wait for their upload, since it can now outrun those.

**Measured** in one process, for 1,048,576 archived hashes and a bucket with a delay of 30 ms, alternately three times each, including the listing:

| Route | Time | Requests to the bucket |
| --- | --- | --- |
| Proofs | 10.9 to 11.0 s | 4,096 |
| Groups | 1.5 s | 16 |

That extrapolates to 2 days for a year, whose 4 TB need 9 hours at 1 Gbit/s. No long log was tried.

**Test.** `TestListedLogCopiesWholeGroupsOfHashes`, whose first groups are forged.
