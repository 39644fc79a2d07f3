# Flash crowds, and outages behind edges

**Decision.** In an overload, a session has one read in flight and sheds the rest itself. An edge whose servers do not answer names a retry time, and its clients then dial no server.
Recovery from a crowd now meets its target of 3 s. Goodput of 90% is not shown, and **a stall of directly connected servers near their capacity still collapses**.

## Problem

[Admission by queue delay](queue-delay.md) left the backlog in the clients. 5 s into a crowd, 425 sessions had 7,430 calls in flight, 3,121 hedges and 813 dials, and 1,254 goroutines waited for a status check.
A refusal lowered the limit by one and a success raised it by one, so the limit grew whenever fewer than half of the calls were refused.

A node sees a closed loop. Its latency is the sessions times their calls in flight, divided by its capacity. So one call for each session gives the same goodput as eight, at an eighth of the latency.

## What was tried

3 servers have 40% of one core, and 1,180 sessions without UDP go from 700 to 10,500 operations/s for 10 s, under `require`. The capacity is 4,000 to 7,000/s.
The load generator has 4 cores and cannot offer more, so this is about twice the capacity and not five times. The machine's load average was 70 to 190, so small differences mean nothing.

| Step; each adds to the one above | Recovery | Note |
| --- | --- | --- |
| A retry time halves the limit, and there is no slow start in an overload | None in 8 s | With 1,690 sessions. A session makes two calls a second then, so each halving took seconds |
| Unsent reads are shed, shed reads check no status, and hedges wait 3 s | None in 8 s | With 1,690 sessions. Half as many hedges and dials |
| A retry time sets the limit to 1; the refused fraction rises by 1 in 1 s | 4 and 4 s | The model in `limiter_test.go` has 87% goodput |
| In 500 ms | 3 and 1 s | 85%. Chosen |
| In 250 ms | 2 and 1 s | 71% |
| 500 ms, and a read of over 500 ms prolongs the overload | 1 and 1 s | Refusals are too rare for that: about one in 3 s for each session |

The first guess was that halving would do, as in TCP. The second was to shed old waiters at every answer, which failed reads that a recovered node would have answered at once.

## Results

Old and new ran alternately. Recovery lasts until 90% of the reads take under 500 ms in every further second.

| Case | Before | After |
| --- | --- | --- |
| Crowd: recovery | None in 8 s, 6 s, 4 s | 1, 2, 1 s |
| Crowd: read p50 in its last 2 s | 3.9, 3.6, 3.4 s | 0.6, 0.8, 1.0 s |
| Crowd: least goodput of 2 s, over the greatest | 64, 46, 56% | 40, 60, 44% |
| Crowd, 2 edges with 30% of a core: recovery | 3, 5 s | 1, 2 s |
| The same: least goodput over the greatest | 54, 71% | 59, 69% |
| 4 s stall of all nodes at 2,500 operations/s: recovery | 5, 3, 4 s | 4, 6, 3 s |
| The same: failed operations, of 55,000 | 4, 0, 8 | 80, 840, 20 |
| 2 of 3 servers stop for 15 s behind 2 edges, 2,500 sessions: recovery; the most server handshakes a second before it ends | 9 s; 276 | 4 s; 6 |

So the rule buys latency and recovery, and no goodput. After a stall it sheds some reads that would have been answered late.

## Edges

An edge returned 503 when its servers had no leader, and its clients took that for the edge's failure. With 252,000 sessions they all dialed the servers, which did not recover in 130 s.

| Option | Result |
| --- | --- |
| A client dials no server after any answer of an edge | Rejected: an edge that is cut off would hold its clients for ever |
| The edge returns 429 with a retry time while some server answers its request for the list of edges | Chosen. If it reaches only a server in a minority, its clients go to their second edge but not to the servers |
| It refuses every read after 850 ms, before the client hedges | Only while 256 reads wait and no batch is answered. Otherwise a slow link to the servers would never serve a read |
| No status check at other nodes while the edge answers | Rejected: the provider could then hide a conviction |

## What is missing

With 10,000 sessions, 6,000 operations/s and the servers on one core, a 4 s stall of the aggregators or of all nodes has no recovery in 20 s. That core was 81 to 96% busy before, and the load generator shared its cores with other work.
A client cannot tell a server that holds its read from a dead one, so it dials the other two. That made 62,000 dials to the servers in 18 s.
Status checks then time out and pass through the aggregators to five validators each, which made 48,000 more.
The servers need the edges' rule, a retry time before the client hedges. It must first tell a stall of the whole cluster from that of one replica, which the client should leave at once.
