# Bug: one busy answer of a member failed `Close`

**Found by** `TestStalledRelayAndMemberPreventNoAttestation`, which failed twice on a loaded machine. The cause is from reading the code; those failures were not reproduced.

**Cause.** The provider and the first member were silent, and the second member's batch exceeded its 900 ms once. A confirmed session took any busy relay for an outage of the aggregators. It ended without a retry, the direct step or the ledger.

**Fix.** In both SDKs, only a busy provider shows such an outage. The cost: if the provider is silent during one, closing sessions go on to the direct step and to one validator.

Tests: `TestRelayScheduleDefersEachFurtherDial`, `relayed-call.test.ts`.
