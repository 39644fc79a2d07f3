# One anonymous request crashed an aggregator

**Found by** an independent, model-run test of the audit's guards.

**Symptom.** An unsigned receipt whose record had version 0, for a key that was never written, ended the process with a nil dereference on `/v1/receipts` and `/v1/view`.

**Cause.** `addReceipts` compared receipts with the log before it verified them, to save signature checks while the budget was spent. The comparison assumed that a version which is not above the log's exists in the log.

**Fix.** Only the tree heads are used before `Verify`. That order alone is not enough, because the provider can sign the same record, so the comparison also treats version 0 as absent. Recovering from the panic was rejected: an unsigned receipt would still cost 2,000 entry reads.

A seeded generator now sends zero, absent and maximal fields to every public route of each role, first anonymously and then with the keys of the provider and of one aggregator. It finds this crash without the fix, and found no other in a node. It does not cover the peer ports.

**Cost.** While the budget is spent, a receipt is verified before it gets 429. Not measured.

**Tests.** `TestSignedRecordOfVersionZeroDoesNotHideAStaleRead`, `TestLongNodesSurviveBoundaryMessages`.
