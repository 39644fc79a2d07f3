# The documents contradicted each other in 18 places

**Found by** a model-run comparison of the documents' promises at `6f73e8b`.

**Symptom.** One page gave a promise or a limit, and another an exception or a different number.

**Cause.** Facts were copied between pages and later changed in only one. Some defects had been worded as conditions of a guarantee.

**Fix.** Each was compared with the code or its tests. Where the code breaks the stronger statement, that statement stays and the page links to the README's known issues.

| Subject | Settled as |
| --- | --- |
| A stale read is always convicted | Known issue: one that misses only an unconfirmed write can end `unverified`. By default neither call succeeds |
| The verdict takes 2 epochs | Known issue: after a conviction, or with two forks and a delaying provider |
| Pacing keeps verdicts on time | Known issue: aggregators that are short of CPU |
| No aggregator causes `unverified` | Holds for slow values. Known issue: a replay that lags for 4 epochs |
| A frozen TUF read fails | Holds under the new default policy, with status 502 or 503 |
| `wait` always asks the aggregators first | It returns at once while fewer than 2f + 1 answer. It is no longer the default |
| A ledger outage does not affect traffic | Known issue: restarted aggregators, and a client's first call |
| Entries after the last `consistent` verdict stay | Holds. The runbook was wrong |
| Every collection is bounded | An aggregator now has a disk reserve. Known issue: the provider or a publisher can reach it |
| An aggregator refuses no view | It drops none before a conviction. Status 429 acknowledges nothing, so the client keeps its view |
| Large writes that an edge forwards | 256. The second table is gone |
| Size of an upload of receipts | 1,152 KiB |
| Status beyond a limit | 413, 429 or 503; a port's limits can close a connection or drop a datagram |
| A canceled write never applies | Holds once `CancelWrite` has succeeded. Until then it is `withdrawn` |
| Commands that deliver a stored attestation | All that open a session on the state directory. `commands.md` lists them |
| Silence before an election | 100 ms and two round trips |
| When G9 starts | At f + 1 aggregators, which the deterministic simulator checks. A scenario sees only final convictions |
| Either SDK's receipts convict | Holds: both narrow padded proofs, and repeat refused uploads after the others |

**Cost.** None. The known issues above are described, not fixed.

**Test.** None: no test compares prose. `TestVerdictIsFinalWithinTwoEpochs` is the expected failure for late verdicts.
