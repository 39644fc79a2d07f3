# The loss of the servers' bucket locked returning clients out

**Found by** an independent, model-run test that followed the manual's remedy for a lost bucket.

**Symptom.** The restore of an export succeeded, and `status` showed no problem. Every call of a client with an old view failed, and a server with an empty disk never became ready.

**Cause.** The bucket had the servers' only copy of old log hashes. Lost values were fetched from the aggregators, but hashes were not.

**Fix.** When an object under `hashes/` is missing, the server fetches that group from an aggregator, checks it against the root that stays on its disk, uploads it again and answers from it.

**Rejected.** A scan of the bucket at each start: a year of history is 2 million objects. So a group that nobody reads stays only with the aggregators, until a new server copies the history.

An independent, model-run test of this fix showed that it failed behind the documented proxy, where an aggregator cannot identify a server and refuses whole groups. The server then takes the hashes from proofs (`TestHashGroupComesFromProofsIfItsRouteIsRefused`).

**Test.** `TestLongOldViewsWorkAfterTheirHashesAreArchived` deletes the object before a server copies the history.

## If the aggregators have lost the group too

This was listed as beyond repair, until a model-run reading showed that the servers' bucket usually has the group's entries. The server now hashes their 64 archives as a third source, and checks the result against the same root.
The test deletes the hashes from every bucket and one archive. `status` then names the loss, and restoring either the hashes or that archive ends it.

If an archive is gone as well, no fix is possible. A view inside the group is a prefix of the current log only if the hashes to its right lead to the group's root, and recovering them from that root would take a preimage of SHA-256.
A client could drop its view instead, but a provider that has forked that client would claim the same loss. Every aggregator has then lost data, which is beyond the f that A4 allows. The remedy is a migration, which `status` names.
