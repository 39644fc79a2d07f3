# Short runs never forced a stored deletion

**Found by** an independent, model-run test of the [new forcing](forced-deletions-in-the-outbox.md), on real processes.

**Symptom.** After an interrupted `delete`, 11 later commands resent the refused deletion, and none forced it.

**Cause.** Each run gave the provider another 3 s, and a command resends for 2 s.

**Fix.** A deletion from the store is forced after 0.5 s.

**Cost.** On a slow link, a stored deletion may be forced against an honest provider. A session of under 0.5 s and two round trips still forces nothing.

**Tests.** `TestShortRunForcesAStoredDeletion`.
