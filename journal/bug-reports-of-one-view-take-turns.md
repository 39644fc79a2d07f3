# Bug: the reports of one view waited for each other

**Found by** tracing `TestSpentReceiptBudgetDelaysNoConviction`, which failed with 1.3 cores. A report took 2.2 to 4 s there, and the convicting receipt was in the 9th of 16.

**Cause.** Reports of one view share a request, in case the view is matched. So three of an attempt's four waited for the first one's answer, and then made their own calls.

**Fix.** Once a member has lacked the view, its further reports share nothing. That receipt then needs four calls in succession instead of six. The starved test was not repeated.

Test: `TestReportOfAnUnmatchedViewWaitsForNoOther`.
