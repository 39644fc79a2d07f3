# A deletion took another client's unconfirmed put for its own

**Found by** an independent, model-run test of the [new forcing](forced-deletions-in-the-outbox.md), on real processes.

**Symptom.** An offline client's put and deletion timed out. Later, while two aggregators were cut off, another client put the key and the first one started again. Its forced copy removed that put.

**Cause.** One bit answered two questions. Raising a limit needs "may this operation hold the version?", and recognizing the client's earlier put needs "does it?". The members had just been changed to say yes for any unsigned holder. I had seen the overlap and judged such a write concurrent, which it is not if the call ended long before. The model's members had no unsigned holders.

**Fix.** A member gives the cautious answer only to the offer of a copy with that operation ID. The client raises a limit past a sent version only on such an answer.

**Cost.** A deletion with an outdated version needs one more signature and round.

**Tests.** `TestOnlyASignedEntryShowsThatAnotherWriteHoldsAVersion`. The model's members now have unsigned holders.
