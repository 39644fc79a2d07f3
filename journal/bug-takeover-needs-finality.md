# New aggregators serve nothing if finality pauses before their takeover (open)

**Found by** an independent, model-run test of the fix for [aggregators that never start](bug-configure-accepts-wrong-role.md), which caused it.

**Symptom.** Two of four validators stopped after `configure` had returned. From the takeover until their return, no call was confirmed and no attestation acknowledged, and `/readyz` returned 200.

**Cause.** A group with over f new members signs nothing until its start is final, and it reports that start only k + 12 blocks before the takeover.

**Still open.** No fix was tried. An earlier report would shorten the exposure, but a group that failed after it could not be corrected. That ends the audit for good, and this ends with the outage.

**Tests.** `TestNewAggregatorsTakeOverWhileFinalityPauses` is the expected failure.
