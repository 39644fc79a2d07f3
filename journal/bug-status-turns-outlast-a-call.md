# Bug: a call timed out before it asked a validator

Found by CI's tests with a mock provider, and caused by the longer turns of a status check.

With every aggregator silent and the provider forging its status, a read on a retired log waits 5.5 s for two reports. Its status check then gave the two members 4 to 5 s, and the last a random part of the status's remaining validity, so calls ended `unconfirmed` at 10 s instead of `retired`.

**Fix.** The members share 3 to 3.3 s in both SDKs. That alone left 3 of 6 runs failing, so a check for which a response waits also gets no random part. Under overloaded members, a session whose report is unanswered for 9 s now dials one validator. An overloaded member keeps about the turn that it had, which is now three times the usual one. The unit tests that state these times follow.

**Test.** `TestFirstCallOnARetiredLogSeesTheRetirement/no_answer`.

In the same CI run, beside other tests on the machine, `TestStalledRelayAndMemberPreventNoAttestation` and `TestSpentReceiptBudgetDelaysNoConviction` failed once each. Neither failed in four further runs. That is not traced; the second took 7.7 s instead of 0.3 for its read, which suggests one of the new backoffs. A later trace on starved cores found no backoff: each report took over 2 s at a flooded member, and the convicting receipt needed five or six in succession.
