# A call that a test expected to fail sometimes succeeded

**Symptom.** `TestFailedGetManyMakesNoVersionUnchanged` got no error in about 1 of 100 runs. It reads 1,025 keys after a migration, and cancels the second request.

**Wrong guesses.** That `GetMany` swallowed the error and returned an empty item, or that a fast response won against the cancellation.

**Cause.** In a failed run, the context was never canceled. The first item had the successor's value, the first and the last were confirmed, and the last had operation number 2,050 instead of 1,026.
The replaced log had answered the first request before the client learned of the successor. The client logged those 1,024 operations, discarded their results and repeated the request.
Nothing can confirm them, so `GetConfirmedOperation` stayed at 1, as documented. The test canceled only once that number had grown by 1,024. No answer was wrong.

**Fix.** The test counts requests, so it keeps both interleavings. It also checks that the failed call had read the key.
Making the replaced log unreachable would have removed the rarer interleaving.
