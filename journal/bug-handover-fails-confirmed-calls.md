# A new configuration fails calls on a healthy cluster

**Found by** an independent, model-run test of the node fixes.

**Symptom.** At the start of a configuration's first epoch, new clients' calls under `require` fail as unconfirmed after about 1 s: 22 of 2,229 calls across two configurations.

**Cause.** All aggregators suspend cosigning together for the handover, for 0.1 to 0.9 s. By the code, the client does not repeat a view query that has been answered, so the call fails long before its timeout.

**Fix.** In both SDKs a call under `require` goes on after its steps, until its deadline. It asks the provider again with a backoff, the aggregators at retries 2, 4, 8 and so on,
and never the validators. The same covers a stall of two aggregators. Background resends, and the confirmed reads inside a call with another policy, still end with their steps.

**Rejected.** Repeating the whole call would also repeat the status query, so an outage of the aggregators would multiply the validators' load.

**Cost.** During an outage a call fails after its 10 s instead of after its steps. It makes up to 6 more requests to the provider and 2 more view queries.

**Tests.** `TestReadOutlastsASuspensionOfCosigning`, `TestRetriesBackOffAndEndWithTheirCall`, `TestRetryingCallTakesAnyLaterResult` and `confirmation-retry.test.ts`.
