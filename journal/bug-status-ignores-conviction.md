# `status KEY` hid a conviction and sent writes to the convicted provider

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** On a convicted log it printed `saved` without a warning, and a pending write became `receipted`, so that it could no longer be canceled.

**Cause.** The command sets `ContinueAfterViolation`, because its answer matters most after a conviction. That also silenced `CheckViolation` and let earlier writes go out. `attestation prove` did the same.

**Fix.** Those commands and `pending list` print the violation, from the new `Client.GetViolation`. They send pending writes only after a check that finds none, or with `--continue-after-violation`. The exit code still describes the answer.

**Cost.** One more query if a write is pending.

**Tests.** `TestLongInspectionNamesAConvictionAndSendsNoWrite`.
