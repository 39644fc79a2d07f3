# A promoted group saved writes without their values

**Found by** independent, model-run tests of the ledger and of upgrades.

**Symptom.** After the owner exchanged two groups, `put --wait saved` succeeded although none of eight aggregators had the value.

**Cause.** Members of other groups report `held` for entries alone. The contract kept those reports when their senders moved to group 0.

**Fix.** Rules version 3 clears them at the change. That alone was rejected: transactions have no nonce, so anyone could post the old reports again. A floor at the latest commitment
was rejected too, because a report from a fork can exceed it. A report now says whether it covers values, and one that does not never counts for group 0. `configure` refuses a promotion under earlier rules.

**Cost.** A rules version and two report encodings. An aggregator of an earlier release does not mark its reports, so upgrade it before promoting it.

**Tests.** `TestPromotedGroupSavesOnlyWhatItReportsWithValues` and `TestReportsSayWhetherTheyCoverValues`.

**A gap in the first fix.** An independent, model-run test promoted a group through a list that omitted it, and its `held` survived. Every member of group 0 that was not in the replaced group 0 now starts without one (`TestPromotionInTwoStepsSavesNothingWithoutValues`).
