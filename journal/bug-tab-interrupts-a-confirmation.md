# Another tab's receipt ended a call that was waiting for its confirmation

**Found by** an independent, model-run test of the clients, in Chromium and Firefox.

**Symptom.** While the provider withheld confirmations, 7 of 77 puts of three tabs failed with `unknown_outcome` within 1 s, instead of trying until their deadline.

**Cause.** Another tab resent the write and stored its receipt, which interrupts the first tab's request. If that request already had its response, the interruption passed for the failure of its confirmation policy.

**Fix.** The call treats its receipt as one from another tab, and applies its policy with a read.

**Test.** "a put under require waits for a confirmation after another tab has stored its receipt" in `outbox-model.test.ts`.
