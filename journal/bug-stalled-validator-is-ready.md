# A validator that had stopped following the ledger was ready

**Found by** an independent, model-run test of upgrades.

**Symptom.** With its peer links cut it fell 146 final blocks behind, with `/readyz` 200 and `Problems: none`.

**Cause.** Readiness and the diagnosis both rested on the flag of the recovery at the start.

**Fix.** A validator is not ready after an epoch without a new final block. The diagnosis counts one as down if it is an epoch behind the median, which a lying validator cannot move. One that stops because it missed an upgrade is thus reported as down, and not as outdated.

**Cost.** While the whole ledger has stalled, no validator is ready.

**Tests.** `TestValidatorWithoutFinalityIsNotReady`, `TestLaggingValidatorIsDown`.
