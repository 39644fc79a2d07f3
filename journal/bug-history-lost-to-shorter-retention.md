# Voters deleted their history because a peer had a shorter retention

**Found by** an independent, model-run test of the servers' storage.

**How it showed.** One read replica had a short `retention`. After six restarts, all three voters answered 410 for entries that were 80 s old.

**Cause.** A snapshot, and a page of history, raised the importer's first index to that of the one peer that had sent it. That also deleted the importer's own older entries.

**Fix.**

- What the exporter has pruned is part of the gap.
- If a page lacks entries, the replica asks every peer and takes the best page. It waits for a peer that does not answer, unless one with at least its own retention has pruned them too.
  Without that exception, the successor of a dead voter would never be ready on a pruned log.
- If no peer has the entries of a gap, the replica keeps its own before it. The range answers 410, and the bucket's archives skip it.

**Cost.** One new route between peers. Pruning can pause at such a range until the expired entries after it outnumber it.

**Tests.** `TestHistoryComesFromThePeerThatRetainsTheMost`, `TestEntriesThatTheExporterHasPrunedComeFromAnotherPeer`, `TestOwnEntriesSurviveAPeerThatHasPrunedLaterOnes`.
