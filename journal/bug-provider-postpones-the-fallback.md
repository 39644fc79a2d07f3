# A provider could postpone the fallback

**Found by** an independent, model-run test of the core. The provider answered five reads after 1.95 s and then fell silent. Each command with the fallback then took 9.5 s, and failed if one aggregator was silent too.

**Cause.** The probe's timeout and the hedge at the aggregators each added three round trips, and the provider controls that estimate up to 2 s. The hedge past any silent aggregator or validator used it too.

**Fix.** The round trips add at most 1 s to those two times. Except for reads and writes, a hedge counts a round trip of at most 600 ms, as in a new client. In the same test every command now succeeds, in 4.1 to 7.8 s.

**Cost.** On a link with a longer round trip, calls to the auditors are hedged more often.

**A regression.** With that bound, an independent, model-run test found that a client with a round trip of 2.1 s never returned to the provider. A probe now has at least one round trip beyond its second, and all three during an outage.

**Unchanged.** The timeouts of calls to the auditors still grow with the estimate. They matter only without a quorum, and a slow link needs them.

**Tests.** `TestReadOutlastsAProviderThatAnswersProbesAndWithholdsTheValue`, `TestInflatedRoundTripDelaysNoHedgePastASilentAuditor`, and their twins in `fallback.test.ts` and `overload.test.ts`.
