# A running client never forced a deletion whose call had ended

**Found by** an independent, model-run test of revocation, on real processes.

**Symptom.** A provider refused a deletion and served the key for 30 s in `consistent` epochs. It sufficed that the call had a short timeout, that the aggregators were unreachable during it, or that the provider kept the client's put which created the key until the call had ended.

**Cause.** An enforcer lived only in a call, or once at a client's start. It also took an absent key for a finished deletion.

**Fix.** Part of [the move of forcing into the outbox](forced-deletions-in-the-outbox.md). The entry asks the members for as long as it is pending. If they show a version that its call did not know, it asks whether that is the client's own earlier write.

**Cost.** Each pending deletion sends one query to the members every 4 s, at most 16 at once. That also holds in a log of entry format 1.

**Tests.** `TestDeletionIsForcedAfterItsCall`, `TestDeletionIsForcedOverItsClientsKeptPut` and `TestDeletionWithAnUnconfirmedReceiptIsForced`.
