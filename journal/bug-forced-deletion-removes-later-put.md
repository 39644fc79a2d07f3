# A client's put was removed by its own earlier deletion

**Found by** an independent, model-run test of revocation, on real processes, and for a restart by the project's own records.

**Symptom.** A deletion without a version was forced, and the provider delayed the copy. The same client's next put was confirmed, and the copy then removed it. It took a restart, or a moment in which the client reached no aggregator.

**Cause.** Only the client's memory knew of the copy, and a put waited only while some member said that it held one.

**Fix.** Part of [the move of forcing into the outbox](forced-deletions-in-the-outbox.md). The copy has a stored entry. A later put stays unsigned, and one that is already signed stays unsent, until a confirmed read has ended the copy.

**Cost.** One synced commit before each offer. A client whose store is blocked or full forces nothing until it recovers.

**Tests.** `TestPutWaitsForTheOutcomeOfACopy`, `TestSignedPutIsNotSentWhileACopyCouldReplaceIt` and `TestCopyWithoutAProvableOutcomeBlocksNoPut`.
