# A test did not wait for the value that it read

**Found by** CI, where `TestReturningVoterCompletesAMajorityWithoutAMissedValue` failed once under the race detector with "still fetching the value".

**Cause,** from reading. The test waited for `lacks_values` to be false, which it also is for 5 s after a write has applied, so the wait returned at once. A read waits 1 s for a missing value. The fetch had just failed at both holders, and its next attempt could come later than that. The replica's 503 is right, and sends a client to another one.

**Fix.** The test also waits until the value is no longer missing. The voter must now fetch it without a read that asks for it.

## The same mistake in other tests

**Found by** the next run of CI, where `TestFailedFetchOfAValueStartsNoSnapshot` failed with the same message. The first fix had not looked for other cases.

**Cause.** That test ends its injected failures when `lacks_values` appears, and read the value at once. A source that has failed is asked again after 1 s, which is also how long a read waits. With the failures ending just after both holders had failed, 5 of 9 runs failed.

**Fix.** `waitForBlob` waits until the replica has stored the value. With it, 15 of 15 such runs passed.

A receipt implies a copy only on the write's origin and on some majority. By reading, five more tests assumed one on a particular other voter, and now wait for it:

| Test | Use of that copy |
| --- | --- |
| `TestLargeConditionalAndMultiKeyReads` | It reads 16 MiB there, which then had to arrive and be synced within 1 s |
| `TestUnsavedValueStaysOnTheLocalDisk`, `TestImporterIsNotReadyWithoutAValueThatSnapshotAndBucketLack` | They examine or remove its file once the entry has applied |
| `TestLeaderRepairsAValueThatItsSnapshotNeeds` | It destroys the two other copies |
| `TestLongReplicaDownloadsOverASlowLink` | It expects the value in a page of that voter's history |

`TestLargeValueNeverGoesThroughRaft` still checks that a read fetches a value which its replica never received.

A later run of CI reported a data race in the relay's test set-up, which filled a map after it had started the servers that read it. It now starts them last.
