# A restarted aggregator was ready without a saved value

**Found by** one failure of `TestValueThatTheBucketLostIsFetchedAgain` on an overloaded machine. The cause is from reading the code.

**Symptom.** `/readyz` returned 200, and the next read of the value that the bucket had lost failed. Nothing had been logged as missing.

**Cause.** At a start, the scan of the last entries and the verification of the blobs run concurrently. If the scan came first, the value counted as arriving for 5 s, which readiness ignores.

**Fix.** Readiness waits for the value of a saved write, even if that is arriving. It also reads whether the verification has ended before it counts the missing values, because the verification could add one and end between the two reads.

**Test.** `TestReadinessWaitsForAnArrivingValueOnlyIfItsWriteIsSaved` fails without the first change. The second is from reading, and no test controls the order of those reads.
