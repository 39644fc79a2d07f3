# A provider stopped `delete --file` after 4,096 keys

**Found by** an independent, model-run test of the clients.

**Symptom.** The provider answered 503 to one client and served the others. Of 4,300 keys, two runs deleted the first 4,096 by forced copies. Three more runs deleted nothing, and the last 204 stayed confirmed in `consistent` epochs.

**Cause.** The command runs 32 batches of 128. A batch kept its slot until the provider's receipts came, also for deletions that the outbox had taken over, and its failed keys waited for those too. A rerun began with the same keys.

**Fix.** A pending deletion leaves its batch, and is awaited without a slot. A forced one counts as progress. A rerun starts with the keys for which the outbox has no deletion.

| Rejected | Why |
| --- | --- |
| Free the slot only after `ErrDeletionForced` | A provider that answers the lookups makes the calls time out before most are forced, and then keeps the slots as before |
| No limit on the batches | An honest, slow provider would get every key at once, and each call would time out |

**Cost.** While the provider stalls, the outbox grows by 4,096 deletions for each timeout of 10 s, until the command gives up after 30 s.

**Result.** The script's first run now deletes all 4,300 keys. It still exits 1, because it has no receipts. With 20,000 keys on busy cores, the rate fell from 58 to about 25 keys a second, and 13,898 were deleted after 400 s. That decline is not traced.

**Still open.** Each key takes three rounds at the members, and 16 keys have one at a time. With a round trip of 100 ms, the core offers 1,024 deletions in 22 s (`TestBulkDeletionIsForcedWithinItsCall`). More slots would put that load on the aggregators in every stall, and a request for several keys needs a new route.

**Tests.** `TestLongDeleteFileReachesEveryKeyWithoutAReceipt`, `TestDeleteFileStartsWithTheKeysThatNoEarlierRunHasReached`.

## The command gave up while it was forcing

A later independent test had the provider answer the reads and refuse the writes. Four runs left 4,997, 2,917, 2,483 and 2,330 of 8,000 keys. Most deletions were forced after their 10 s call, which the command did not see, so it stopped after 30 s without apparent progress.

The outbox now counts each entry once when the members have acknowledged it or need no copy, and the command's timer follows that count instead of the calls' errors. The script's first run deletes all 8,000 keys in 70 s. `TestDeletionThatIsForcedAfterItsCallIsCountedOnce` shows the count.

A rerun still adds a second deletion for each key that has a pending one. Skipping those was rejected: a deletion whose call has ended removes no later write, so only a new one is sure to apply.

## The provider chose an answer that ended the command

The same test answered with status 403 or 413, or with 200 and a body that is no response. The command exited after 3 s, with 4,854 of 5,000 keys left. It repeated only a list of errors, and any other one canceled every batch.

It now ends only at an error that the provider cannot choose: an unauthorized key, an invalid one or a closed client. So a convicted log's keys are forced too, and a lasting refusal takes 30 s to fail. One run deletes all 5,000 keys with each answer.

Reading that code showed two more ways to stop it. The deletion of an absent key fails for as long as the provider refuses, so 32 such batches kept every slot; repeated batches now have slots of their own. And a deletion with an unconfirmed receipt was repeated as a new one, which the new count would have taken for endless progress; it is now awaited.

Tests: `TestNoAnswerOfTheProviderEndsABulkDeletion`, `TestLongDeleteFileReachesAKeyBehindAbsentOnes`.

That was not enough for absent keys. An independent test of it listed 13,000 of them with 20 live ones, and none of the 20 was deleted: the absent keys took the 16 forcing slots, and were no progress. The command now reads through the fallback, and sends no deletion for a key that the aggregators show without a record until the provider answers. One run deletes the 20. The cost is one read at the aggregators for each 128 keys and retry while the provider refuses. `TestLongDeleteFileForcesNoDeletionOfAnAbsentKey` shows it.
