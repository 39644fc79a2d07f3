# The loss of the servers' bucket locked returning clients out

**Found by** an independent, model-run test that followed the manual's remedy for a lost bucket.

**Symptom.** The restore of an export succeeded, and `status` showed no problem. Every call of a client with an old view failed, and a server with an empty disk never became ready.

**Cause.** The bucket had the servers' only copy of old log hashes. Lost values were fetched from the aggregators, but hashes were not.

**Fix.** When an object under `hashes/` is missing, the server fetches that group from an aggregator, checks it against the root that stays on its disk, uploads it again and answers from it.

**Rejected.** A scan of the bucket at each start: a year of history is 2 million objects. So a group that nobody reads stays only with the aggregators, until a new server copies the history.

An independent, model-run test of this fix showed that it failed behind the documented proxy, where an aggregator cannot identify a server and refuses whole groups. The server then takes the hashes from proofs (`TestHashGroupComesFromProofsIfItsRouteIsRefused`).

**Remaining.** An object with wrong content is refused but not replaced; deleting it starts the repair. If the aggregators have lost the group too, the client's error names a migration, but `status` does not.

**Test.** `TestLongOldViewsWorkAfterTheirHashesAreArchived` deletes the object before a server copies the history.
