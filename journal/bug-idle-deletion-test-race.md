# A test of a deletion after a migration raced with its own fixture

**Found by** a run of the tests of `client` on 2 busy cores.

**Symptom.** `TestLostWriteDoesNotUndoTheDeletionOfAnIdleClient` failed once with "version of the deletion is 3; expected 2".

**Cause.** The client that wrote the lost version 2 shares the deleting client's `Network`, so both learn of the successor together. If its background resend came first, it restored version 2, and the deletion rightly got version 3. A delay of 2 s between the successor's discovery and the deletion gives the same failure in all three cases. The SDK was correct.

**Fix.** That client resends only after the deletion, and the test now also asserts that its write fails with a conflict.

**Cost.** None.

**Tests.** The same test, which passes with that delay too.
