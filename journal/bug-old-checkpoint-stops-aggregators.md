# An old checkpoint made every aggregator with a bucket exit

**Found by** an independent, model-run review of the code, and then shown on processes.

**Symptom.** A source answered `/v1/entries` with an empty page under a genuine old checkpoint. All four aggregators exited within 2 s. It needed no key.

**Cause.** The checkpoint's tile of hashes was archived. `checkPrefix` and `trimPage` knew only "pruned", and the follower took every error that it did not know for a failed disk.

**Fix.** [One rule for every lookup](lookups-of-log-hashes.md). The follower stops only for `IsLocalFault`, which excludes anything that is absent, pruned or archived. It skips the source, and the lookup has started the load, so a conflicting checkpoint that comes again is still evidence.

**Cost.** None on the path of a call.

**Test.** `TestOldMessagesWithArchivedHashesDoNotStopAFollower` sends the checkpoint as an answer, as a push and with its entries, while the bucket is down.
