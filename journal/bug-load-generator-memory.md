# The load generator grew to 107 GB

**Found by** a full-size run on shared connections whose traffic went on for 4 minutes after a conviction. In the outages of other runs, processes with independent clients grew from 2 GB to a median of 13.

**Method.** The runs were scaled to 3 cores, with a build that tunes the heap from 1,000 operations a second and sees 1 GiB of memory. Each figure is of one run on a shared machine. The original run was not repeated.

**The SDK first.** With 1,100 operations a second and responsive aggregators, the live heap went from 50 to 97 MB in the 30 s after a conviction, and to 115 MB in the next 75 s. So there is no leak to explain 107 GB. Two things do grow:

- A saved write stays in its outbox until a consistent epoch covers it, which never happens on a convicted log. That takes about 1.5 KB and its value, up to `MaxOutboxBytes`. It is unchanged.
- While the aggregators are silent, each report of an unconfirmed view waits for 10 s. With 3,000 reads a second there were 164,000 such goroutines. For 90,000 of them it was the second wait: a client that had shared another's request sent its own when that timed out.

**Causes.**

1. The generator starts its own collections, and none during a boundary. It kept the runtime's goal away with a fixed `GOGC`: 16 times the live heap, and about 37 times on a machine with 128 GB. With silent or overloaded aggregators a boundary lasts 40 s or more, and the live heap grows several times too. The goal then exceeded the machine's memory.
2. The repeated reports above.
3. At most 960 sessions could end at once. In an outage each takes its whole timeout, so the others stayed open and went on dialing.

**Fixes.** The runtime's goal is one budget above the generator's own threshold, and follows each new live heap: at most twice the budget, or twice the live heap and the budget. The budget is the heap that is resident before the load. A shared report's timeout holds for every client. An independent client ends its session without a queue.

| Peak resident memory | Before | With fixes 1 and 3 | With all |
| --- | --- | --- | --- |
| 3,200 operations a second on shared connections, a conviction, then aggregators paused for 45 s across a boundary | Stopped at 7.4 GB | 3.9 GB | 2.8 GB |
| 2,000 independent sessions, servers and aggregators paused for 70 s | 4.7 GB | 2.3 GB | They share no reports |

**Still large.** What is live in an outage is bounded by the rate and the timeouts, but is about 150 KB for each independent session, mostly in dials and their goroutines. The history also stays in memory, at 56 bytes for each operation and write state.

**Cost.** Allocating goroutines assist the collector if a boundary produces more garbage than the budget. Without a grown live heap the goal is the same as before for several processes on shared connections, and about twice the resident heap otherwise. Latency at full size was not measured again.

**Tests.** `TestHeapGoalStaysNearAGrownLiveHeapDuringABoundary`, `TestClientRepeatsAFailedSharedReportUnlessItTimedOut`, `TestBlockedSessionEndsOfIndependentClientsDelayNoOther`.
