# Restarted voters do not serve during a ledger outage

**Found by** an independent, model-run test of the node fixes.

**Symptom.** The validators are down. One aggregator is down and one restarts, or three restart. Then two voters restart with intact disks. No server serves, and a `background` read fails. The second release's servers are ready in both cases.

**Cause.** The check against voters that start from a backup, `queryAggregators`, needs f + 1 recovered aggregators and an answer from every other. An aggregator cannot recover without the ledger.

**Still open.** No fix was tried, because a weaker check could let restored voters sign a second log.

**Test.** None shows the stopped servers. `TestRestartedAggregatorCosignsDuringALedgerOutage` is the expected failure for the aggregator's recovery.
