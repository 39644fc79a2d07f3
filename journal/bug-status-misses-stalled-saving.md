# `status` showed no problem while nothing was saved

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Two aggregators restarted while their bucket was down. Every write stayed `receipted`, every epoch was `consistent` on time, and `status` said "Problems: none".

**Cause.** Rules version 3 decides an epoch without its values. The diagnosis had noticed missing values only through a late verdict.

**Fix.** The critical problem `not_saved` compares the saved size with the largest view of the finally decided epochs, and names the members of group 0 that do not hold it.
It uses only the ledger's state, so it also covers damaged values, slow links and a member that lies in its status.

**Not changed.** Saving still waits for the bucket, which the second release did not. A restarted node cannot tell a value in the bucket from one that its disk lost before the upload, and `saved` promises every current value.

**Cost.** The problem appears with the first verdict after the stall, so up to 2 epochs late.

**Test.** `TestDecidedEpochWithUnsavedEntriesNamesTheAggregators`.
