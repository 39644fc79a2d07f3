# Latency of a read through an edge

**Decision.** An edge keeps its own 6 ms tick and a random server for each, but gives a slow server one batch at a time. The p99 target of 50 ms is met on one machine at a quarter of the load.
It is missed on the separate machines, whose network takes a third of a median read and half of a session's first.

## Time budget

These are the means of the nodes' timers, in ms. A read makes about 4.5 round trips, and a session's first read 6.5. First reads are 6% of all, and took 10 to 18 ms longer at the median.

| Stage | One machine, a quarter of the load | Separate machines, an eighth | The same, full load | The same, on busier hosts |
| --- | --- | --- | --- | --- |
| Client to edge and back, the edge's tick, verification (from the p50) | 5.8 | 6.6 | 11.5 | 14.0 |
| Edge to server and back, the wait for the server's round | 4.2 | 6.1 | 8.2 | 11.6 |
| Submission to signed tick | 3.4 | 5.9 | 11.9 | 17.3 |
| Cosignatures | 3.1 | 5.9 | 9.6 | 7.3 |
| Read p50; p99 | 16.5; 35 | 24.5; spoiled by the generator | 41; 125 | 50; 113 |

During the last run, a bare TCP handshake between two of the machines took 1.8 to 5.6 ms at the median and 7 to 15 ms at p99, depending on the pair. At 4 ms, that is 18 ms of the 50, and 26 ms of a first read.
The hypervisor withheld up to 1.9 of a machine's cores, and a sleeping process woke up to 5 ms late at p99.

In the third column, the p99 of a single second was 56 to 65 ms at best. Half of the seconds had a stall that all load processes saw, and most of those matched no garbage collection of any node.
The second second of every run has a p99 of 200 to 300 ms; in the run that was traced, seven of the eight edges collected garbage in it.

## What was tried

| Change | Result | Decision |
| --- | --- | --- |
| [Pipelining](pipelining.md) | Overlapping reads take as long as the others | Kept |
| A range proof with a cut after each tick, in place of every new leaf hash in every batch; shared siblings once | Those leaves had been 23% of an edge's CPU at ten times the load, and grew with the latency. Not timed alone | Kept |
| A slow server gets one batch at a time | With a follower stopped for 100 of every 120 ms, 22 and 23% of the reads took over 50 ms before, and 9 and 7% after; alternating, on one machine | Kept |
| All batches to the leader, to save two hops and the followers' stalls | At full load, alternating: p50 57.5 and 63.2 ms against 57.3, p99 163 and 151 against 159. The servers used 34 and 32 µs against 36, but the leader's own stages grew by what the hops saved | Dropped |
| All data on `tmpfs`, since leaders had reported syncs of 9 to 53 ms | p50 62 ms, p99 123. A probe's sync took 0.8 to 3 ms at the median | The disks are not the cause |
| A tick of 3 ms on the edge | 7% more CPU, for at most 1.5 ms on average | Not adopted |

Not built: locking the edge's tick to the server's round. It would save 3 ms less a margin for the jitter, which here is larger than that.

Eight edges on three machines, with the clients on six, completed only 50,000 operations a second with idle cores. One machine for each edge and eight for the clients carried the load.
