# An `overdue` suspension lasted for a whole ledger outage

**Found by** an independent, model-run test of clients' histories.

**Symptom.** The servers were down until the first `overdue` report. The validators then stopped, and the servers returned. Every node was ready, but no aggregator cosigned.

**Cause.** The suspension ends with a commitment, which an aggregator requested only once for each tip height.

**Fix.** A suspended aggregator also requests it after 2 block intervals without a request. The condition that ends the suspension is unchanged, so the server must still sign a commitment for that epoch.

**Incomplete at first.** A replica that had not reached the ledger since its start signed no commitment, so the suspension remained if every server had restarted. The request now [shows the epoch](bug-servers-partitioned-from-ledger.md).

**Cost.** One request a second from each suspended aggregator.

**Test.** `TestOverdueSuspensionEndsWithoutANewBlock`.
