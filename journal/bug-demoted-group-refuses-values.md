# A demoted group refused the values that its successors lacked

**Found by** an independent, model-run test of leads from reading the code.

**Symptom.** The copy to the promoted group stopped when its configuration took effect. All nodes were ready.

**Cause.** A node outside group 0 answered 404 for values, whatever it held.

**Fix.** A node serves the values that it has. A replaced group 0 also keeps them current while the ledger lists it as the predecessor, which lasts until a quorum of its successors holds the saved head.
The ledger lists only one predecessor, so `configure` refuses to replace a quorum of a group 0 whose own handover is incomplete.

**Cost.** A second large replacement waits for the first.

**Tests.** `TestPromotedGroupCopiesTheValuesFromTheDemotedOne` and `TestUnsafeChangesOfGroupZeroAreRefused`.
