# Status checks prolonged an outage of the servers

**Found by** an independent, model-run stress test.

**Symptom.** During a 4 s pause of the servers at Woodvale's size, the sessions made 31,000 dials to the aggregators and 34,000 to the validators.

**Cause.** An edge relayed the status only through a server. A check took any failure of the provider for the end of its turn, and gave each member 1.5 s before it asked five validators.

**Fix.** An edge asks the validators itself. In both SDKs a busy or restarting provider keeps its turn for 4 to 6 s while the status is valid, one validator's relay precedes the quorum, and a check that has failed everywhere backs off. [The design](auditor-dials.md) has the options and measurements.

**Tests.** `TestEdgeRelaysTheStatusWithoutItsServers`, `TestShortOutageOfTheProviderOrTheLedgerCausesNoDial`, `TestOutageOfAllNodesBacksOffTheDials` and `relayed-status.test.ts`.
