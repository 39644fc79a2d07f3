# What a client may add to an overload

**Decision.** A client has a budget for dials, and a limit of concurrent calls that refusals lower. A refusal with a retry time is the proof that a node is alive.
[The package comment](../internal/net/routing/doc.go) has the rules, which both SDKs follow.

## Problem

Independent clients did not recover from a 4 s stall of all nodes. A late read dialed the next replica, and a pipelined read dialed the same one again after 350 ms. While that handshake was pending, further calls opened up to four more.
A 429 sent the client to yet another replica, and a canceled call lost its connection after 2 s. The handshakes kept the answers late.

## Options

| Option | Outcome |
| --- | --- |
| A ping on the open connection tells slow from dead | Not on HTTP/1.1, where it waits behind the late request. A node that bounds its queue delay answers in time anyway, with a refusal. `/v1/ping` remains for the probe before TypeScript copies an upload |
| One token bucket for retries, hedges and dials | A draft failed three fault tests: cheap retries took the tokens that a dial was waiting for. Giving the dial priority instead would stop the retries during an election |
| One budget for the provider and the auditors | The provider could spend it, and so delay the report of its own cheat. Calls to auditors are free |
| A budget for dials, and the concurrency limit for retries | **Chosen.** A process already had that limit, but its floor of 16 never bound a session. The floor is now 1 |
| No hedge before 1 s | It would spare slow servers, but a paused one would cost 1 s instead of 200 ms. Instead a client that has seen a late answer waits 3 s, for the next 30 s |
| Reads wait for their whole timeout | The backlog of a burst would be replayed for 10 s. They fail after 2 s in the client's queue, and only while a node names a retry time |

## Measurements

3 servers on one core, 4 aggregators on another, 7 validators on a third, and 3,400 sessions with 2,000 operations a second under `require`, over HTTPS. That load takes 60 to 75% of the servers' core.
Other work shared the machine, at load averages of 40 to 110. All nodes were stopped for 4 s. Recovery lasts until 90% of each second's reads take under 500 ms.

| Step, one run each | Recovery | Failed operations |
| --- | --- | --- |
| Before | 11 s | 2,600 |
| The dial budget, retry times, one pending dial per node | 10 s | 2,400 |
| Also no second connection behind a slow read | 7 s | 280 |
| Also a doubling interval, on a quieter machine | 6 s | 200 |

These runs omit the time in the load generator's queue. I had expected the hedges to other replicas to dominate, but the second connection to the same replica mattered more.
The largest load that remained was that of status checks, which went from a silent provider to the validators within 3 s.

With the nodes' admission rule, slower status hedges and no datagrams, and with the generator's queue counted. Without the admission rule, single runs took 9 s and 12 s with edges.

| Stopped for 4 s | Recovery in each run (target: 6 s) |
| --- | --- |
| All nodes | 3, 3, 3 s |
| All nodes, with 2 edges on the servers' core | 5, **7**, 3 s |
| The aggregators | **9**, 1, 3, 4, 2, 2 s |

The two misses were not traced. While the aggregators stand still, the servers hold every read, which looks like silence: they then take 1,000 to 1,500 handshakes a second.

| One node fails, one run each | Slowest read if it is killed | If it is paused |
| --- | --- | --- |
| The leader, without edges | 129 ms | 348 ms; in earlier runs 3.1 s, probably at clients that had seen a late answer |
| The leader, behind edges | 112 ms | 484 ms; 266 ms in an earlier run |
| One of two edges | 326 ms | 1,515 ms |
| An aggregator | 127 ms | 64 ms |

No operation failed in those runs, and no gap between two completed reads exceeded 125 ms.

## Costs

- Two silent replicas in a row take 1.7 s to pass instead of 0.4 s, and three take 4.7 s. Each further replica that answers 503 takes 1.5 s, so one call reaches about 7 of them. Killed ones cost nothing.
- A client that has seen a late answer needs 3 s to leave a replica that then pauses.
- `fetch` cannot tell a refused connection from a closed handshake, so TypeScript refunds both.

## Datagrams

They existed because every client went to several aggregators at once. A report now needs one connection to one member. On the same cores, the provider withheld confirmations for 8 s, in alternating runs:

| Load | HTTPS only | With datagrams |
| --- | --- | --- |
| 1,200 operations a second, 2 runs each: worst read p50 of 2 s | 117, 364 ms | 73, 56 ms |
| 2,400, which saturates the aggregators' core, 3 runs each: lowest goodput of 2 s | 1,100, 1,221, 1,356 | 124, 108, 144 |
| There, recovery after the fault | 0, 0, 1 s | None in 8 s, three times |

Datagrams still saved about 15% of the aggregators' CPU below saturation. Above it they collapsed, probably because of their retransmissions and hedges; that was not traced. Browsers never had them, so they were deleted.
