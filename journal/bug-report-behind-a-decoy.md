# Bug: a faulty member could hold a report until the page was closed

Found by an independent, model-run test. A victim that is killed 5 s after a cheat must have convicted the provider. That held only if the cheated view was the client's only one, had few receipts, and f was 1.

| The first member is faulty, under `require` | An honest member got the view after |
| --- | --- |
| It is silent | 2.8 s |
| The provider first withholds the confirmation of another read, the decoy. The member signs that report after 2.7 s, so the client stays with it. It is silent for the next one | 5.45 s |
| The decoy has 256 receipts, each of which adds 25 ms to the timeout | 9.15 s |
| f is 2, and the second member is silent too | 5.55 s, by the constants |

The cheat then ends `consistent`, unless the page could send its reports while closing or the client returns.

**Cause.** Each attempt had its own timeout, and views wait for the attempt in flight. Nothing bounded the sum.
The earlier test of the deadline had let the aggregators stall. When reports replaced view queries, it began to answer each request at once.

**Fix.** The first f members share one timeout and 0.75 s, counted from when the view is due. An attempt that keeps a due view waiting is late after one share, and a view's first report precedes older receipts.
So member f + 1 is asked within 3.5 s under `require`. `TestViewReachesAnHonestMemberInTime` and `confirmer.test.ts` fail without that.

| Other option | Why not |
| --- | --- |
| No view waits for another attempt | A provider that confirms nothing could again cause a request for each read |
| No time for receipts | Every attempt on a slow uplink would be late. Now only the first f of a view can be |

The cost is a further handshake if an honest member takes over 1.75 s for each of two overlapping reports, or an upload takes over 3.5 s.
