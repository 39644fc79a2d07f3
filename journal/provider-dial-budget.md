# One budget for the dials to the provider

**Decision.** Every dial that a late or failed read or write causes comes from one budget, and the connection pool starts none of its own for them. A node that is alive and cannot serve names a retry time, which defers all dials for a bounded time.
[The package comment](../internal/net/routing/doc.go) has the rules. A pause of the edges still misses its target, and an outage of everything was not measured with the last rule.

## Problem

108,000 independent clients needed several times the length of a stall to recover. The [earlier budget](retry-budget.md) covered only hedges to other replicas, and delaying one source of dials moved them to the next. So every run counted the dials by role, route and state of the pool.

The edges complete 7,000 to 9,000 handshakes a second, of which new sessions need 3,600. One further handshake for each session therefore takes over 20 s. Even an abandoned dial costs about three reads, as estimated from its packets.

## Sources of dials, and their rules

| Source | Rule |
| --- | --- |
| The pool opened a second connection 350 ms after a call behind a relayed status, and 4 s after one behind a read | Deleted for the provider. Only a second attempt, which the budget pays for, replaces a silent connection. At an auditor the wait is always 4 s |
| A pending dial was followed by another after 1.5 or 4 s | The budget stays spent for about 5 s while the handshake is pending |
| A hedge's dial went on after the first node had named a retry time | It is closed at the first sign of life |
| A status check went to whichever node came first in the order | It goes to a node that has a connection or a dial |
| An edge that had lost all servers answered 503 | It reads through three other edges, and names a retry time unless one serves |
| A server without a quorum of aggregators held reads, and then answered 503 | It names a retry time after 1 s without a checkpoint |
| After 4 s of retry times, every client dialed its second edge | After a random 20 to 60 s |
| In a crowd, latency passed 1 s before a session had seen a refusal, and every new session hedged its queued handshake | The margin follows the variation, and a handshake that has a TCP connection gets 3 s |
| A refused connection was free, so each read tried every node again and again | Each node backs off for up to 3 s, and with edges only four such dials are free |

Three rules bound the backlog. No request is pipelined behind one that is 1 s late. A stalled edge refuses at once, and keeps only the 256 reads in flight that show when the stall ends. An overloaded node refuses the reads of closed connections.

## Measurements

**At full size,** one run each, with the machines of [the time budget](time-budget.md). Times are until half, 90% and all of the load processes have recovered. The columns also differ in the rules for attestations and status checks, and the hosts were quieter in the last.

| Case | Before | Without the last two rules | With the rule for crowds |
| --- | --- | --- | --- |
| The servers pause for 4 s | Half: 10 s | 4; 4; 4 s | 3; 3; 3 s |
| The aggregators | Half: 8 s | 4; 4; 5 s | 3; 3; 3 s |
| The edges | Half: 18 s | 11; 11; 12 s | **7; 8; 9 s** |
| Three times the reads: least goodput of 2 s over the greatest | 78% | 80%, with 7,000 further dials a second | 90%, with none |
| The servers are killed for 12 s | Half not in 46 s | 8; 8; 9 s | 6; 6; 7 s |
| Everything is killed for 12 s | Half not in 50 s | Not in 35 s | **Half: 21 s; 90% not in 33 s** |
| One dead leader, edge or aggregator | No dip for the leader or an aggregator | 0 s; 63, 1,212 and 84 failed operations | 0 s; none failed |

**On 8 shared cores,** old and new alternately, at load averages of 30 to 120. The role under test had 55% of a core, or 80% in the last two rows. Recovery lasts until 90% of each second's reads take under 1 s.

| Case | Before | After |
| --- | --- | --- |
| 2 edges, 2,500 sessions, the servers killed for 10 s: recovery | 8, 11, 9 s | 3, 3, 3 s |
| The same: handshakes on servers | 889, 1,724, 1,259 | 0, 0, 0 |
| The same: failed operations | 7,400, 13,100, 8,500 | **15,500, 16,500, 15,800** |
| 2 edges, everything paused for 10 s: recovery | 11 s, 14 s, none in 15 s | 6 s, 7 s, **none in 15 s** |
| No edges, 2,500 sessions, everything paused for 4 s | None in 15 s, three times | **None, 11 s, none** |
| The same with 3,400 sessions and the faster core | 5, 4, 10 s | 3, 4, 4 s |
| No edges, five times the reads: least goodput over the greatest | 90, 43, 86% | 94, 91, **66%** |

More operations fail during an outage, because a client that gets retry times sheds its new reads and does not hold them for 10 s. Three servers on 55% of a busy core have almost no spare capacity, and no rule helps them.

## What failed

- **A margin of 500 ms before any hedge that dials.** It keeps a replica that answers in 300 ms from causing a dial, and makes the failover from a silent one 300 ms slower. In a crowd without edges it gained nothing: mean goodput was 4,131 and 3,792 a second, against 4,471 and 4,239 with 200 ms, and 4,097 and 2,704 before.
  A client cannot tell the two replicas apart at 200 ms. So it starts the dial, and abandons it before the handshake.
- **A stall as "no quorum, and no new checkpoint".** A convicted log is signed without a quorum, so an idle one refused every read. A stall now needs an unsigned head.
- **The long limit for every client.** An independent, model-run test found that a command never left a busy edge, because its process ends after 10 s. A client that no node has answered now tries its second edge after 4 s.
  The same test cut off all edges from servers that the clients could reach. Edges with at most 512 clients for each server answer 503 again in that case.
- **The Limiter's memory** was the first suspect for the slow return after an overload. It is unchanged: without the dials, the clients are back within 4 s of a crowd's end.

## What remains

- **A pause of all edges** causes one hedge for each session, 91,000 in 4 s, because silence is also the sign of one dead edge. The edges accept and close them in the first 2 s afterwards, while 14,000 new sessions wait. A later or random hedge would trade that against the failover.
- **After a restart of everything,** every session needs a full handshake, because the ticket keys end with the process. That takes at least 13 s.
- **Edges with more clients that are all cut off** hold running sessions for 60 to 180 s, and commands for as long as the fault lasts. The servers could not take them all.
- **TypeScript** cannot see a pending handshake through `fetch`. It keeps the intervals of 1.5 to 4 s, and lacks the 3 s for a queued handshake.

## Costs

- A second silent node in a row takes about 5 s to pass, and took 1.5 s without edges.
- A new session leaves an edge whose process hangs after 3 s, and took 1 s. A dead host still takes 1 s.
- A relayed call waits behind a held read or write, and goes to the auditors if it times out there.
- A node that was down for 6 s gets a client's next dial up to 3 s after its return, or up to 7 s if every node was down.
