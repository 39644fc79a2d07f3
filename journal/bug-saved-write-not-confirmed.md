# Another client's saved write was reported as not confirmed

**Found by** an independent, model-run test of the SDKs' fixes.

**Symptom.** `status --json` printed `saved` with `"confirmed":false`.

**Cause and fix.** `proveHolder` did not set the field for an entry under the saved head. It does now.

**Tests.** `TestSavedWriteOfAnotherClientIsConfirmed`.
