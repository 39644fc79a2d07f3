# Direct attestations kept the aggregators overloaded after a stall

**Found by** an independent, model-run stress test.

**Symptom.** After the aggregators paused for 3 s under 400 closing sessions a second, the service did not recover. At Woodvale's size, 15 s without confirmations halved it until the run ended, and an outage of two aggregators could stop the ledger.

**Cause.** One failed relay call sent an attestation to 3 or 4 aggregators and then to the validators. Those handshakes made the relay's next batch late too. Boundary queries and status checks did the same.

**Fix.** Both SDKs ask a busy relay again, then use one member's relay, and keep a confirmed session's attestation off the ledger during an outage. A relay's limit follows what the aggregators finish. [The design](auditor-dials.md) has the options and measurements.

**Tests.** `TestOneFailedRelayCallCausesNoDirectAttestation`, `TestSessionSharesOneMemberWhileItsProviderRelaysNothing`, `TestConfirmedSessionCallsNoValidatorWhileTheAggregatorsLackAQuorum`, `TestRelayScheduleDefersEachFurtherDial`, `TestBatcherDrainsTheBacklogOfAStall` and `relayed-call.test.ts`.
