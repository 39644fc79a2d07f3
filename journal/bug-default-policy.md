# The default policy returned a revoked key

**Found by** a review of the project's own records, and reproduced by an independent, model-run test.

**Symptom.** The provider served an old value on a larger branch and refused the aggregators' probes. The SDKs returned it without an error, and the gateway with status 200 and `Tallyrod-Confirmed: false`.

**Cause.** The default policy was `wait`, which returns an unconfirmed result once the aggregators and validators have been asked.

**Fix.** The default is `require` in both SDKs. Package `mobile`, the commands and the gateway inherit it. Nothing weaker works: with f + 1 `matched` as the rule,
the provider streams the stale branch to one honest aggregator, and the faulty one is the second.

Two defaults stay `wait`. `ContinueAfterViolation` asks for answers from a convicted log, which nobody cosigns, so it would have no effect under `require`. Scenario files keep their workload.

**Cost.** Calls fail while fewer than 2f + 1 aggregators cosign. One aggregator and the whole ledger may be down.

**Tests.** `TestDefaultPolicyReturnsNoRevokedKey`, `TestDefaultPolicyReadsWithoutOneAggregatorAndTheLedger`, `TestClientCommands`, `TestMobileClientAttestsAndCancelsAnOfflineWrite`,
and "the default policy returns no unconfirmed value" in TypeScript. The helpers of the existing fault tests now select `wait`.
