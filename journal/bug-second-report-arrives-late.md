# Bug: the second member got a report just after its deadline

**Found by** seed 3012117 of the deterministic simulator.

**Cause.** A view must *reach* f + 1 members within 3.5 s. With a provider that held the query for notices and a silent first member, the report *left* at 3.5 s. The evidence then missed the eighth block after the read by a few milliseconds.

**Fix.** In both SDKs it leaves at 3.35 s. The first member then has 2.6 s instead of 2.75 s.

Tests: `TestSecondReportLeavesTimeForItsEvidence`, `report-pacing.test.ts`.
