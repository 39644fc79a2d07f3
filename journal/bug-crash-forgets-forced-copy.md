# After a crash, a cancellation succeeded for a deletion that then applied

**Found by** two independent, model-run tests, of revocation and of the clients.

**Symptom.** `tallyrod delete` was killed after it had forced its deletion. `pending cancel` printed "it will never apply", and the copy deleted the key.

**Cause.** The flag of the copy was set in memory, and nothing committed it while the call's request hung.

**Fix.** Part of [the move of forcing into the outbox](forced-deletions-in-the-outbox.md). The core itself withholds the offer until the commit is reported, so no driver can forget it. A cancellation of an entry with a copy changes nothing and fails.

**Cost.** One synced commit before each offer.

**Tests.** `TestCopyIsNotOfferedBeforeItIsStored` and `TestDeletionWithACopyCannotBeCanceled`.
