# Canceling a running deletion made the client force it

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** `CancelWrite` succeeded for a deletion that waited behind a put. That ended the deletion's call with an error, and the key was deleted half a second later.

**Cause.** The enforcer forced after every error of the call, and did not look at the entry.

**Fix.** Part of [the move of forcing into the outbox](forced-deletions-in-the-outbox.md). Only an entry that is still sent, or has a copy already, is forced. The core sees the cancellation and the members' answer in one order, so the first of them wins.

**Cost.** None.

**Tests.** `TestCancellationBeforeTheCopyPreventsIt` and `TestWithdrawnDeletionIsNotForced`.
