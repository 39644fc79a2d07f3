# Recovery from an outage of every node, and from a pause

**Found by** the runs with 108,000 independent clients in [the time budget](time-budget-connections.md). After 12 s without any node they had not recovered in 33 s, with 300,000 refused dials a second and the validators at 99%. In a withholding, the validators reached 97% once the statuses had expired.

**Method.** 2,531 sessions and three edges on one machine, with a build that counts each dial by role and route. The edges had 42% of a core, the aggregators 50% and the validators 20%. The machine's load average was 130 to 600, so counts compare better than times. Only [one section](#at-full-size) has figures of separate machines.

## An outage of every node

The old code made three dials for each session and second, as at full size. Of the 83,000 dials of a run with 2,025 sessions and no throttling:

| Path | Dials | Cause | Now |
| --- | --- | --- | --- |
| Reads, to edges and servers | 37,000 | The budget, and first attempts that bypassed it whenever a node's own backoff had ended | While every node is down, the budget sets the backoff of all. Its intervals double from 1 s |
| The status, to the provider | 8,000 | The same bypass | The same |
| The status, to a quorum of validators | 20,000 | Each of seven was dialed again for 2 s | Once, unless a response waits |
| The status, to the other relays | 7,000 | | Unchanged |
| Attestations | 6,000 | | Unchanged |

**Refused dials cost the nodes nothing. The loop came after the restart.** A validator signed no status for a relay while its final block was over 21 s old, which it is after such an outage. So every session dialed a quorum, and those handshakes delayed the block that would have ended that.

| Option | Result |
| --- | --- |
| Trust f + 1 members that say that the validators do not sign | They may be the replaced ones |
| Sign for longer | A status of more than a third of the validators needs an age, because two of its three signers may be faulty |
| **A relay passes on a quorum's signatures of any age** | Chosen. A direct check accepts five answers without an age, and these have a nonce besides. A validator that is catching up still signs nothing |

The provider now chooses those five, where the client took the first five answers. To hide a final block, it needs two faulty validators and three honest ones that have not seen it. A validator without a recent final block signs the maximum lag, which counts only in a quorum, so a check that expects its refusal now fails. An earlier SDK rejects such a response, and goes on to the validators as before.
The same change keeps a flood of the validators from failing reads while finality stalls, because a relay is exempt from their limit.

Four further rules keep sessions from the validators:

- If the members are overloaded when the provider's turn ends, a check asks three validators' relays in succession before a quorum. That is the rule for the withholding. One machine did not reproduce that flood, so only tests of the core cover it.
  At first it also applied if the check's own dials were slow, and then ignored the members' missing status. An independent, model-run test showed that first reads then failed in an outage of the ledger, so both were undone (`TestSlowDialsKeepNoFirstCallFromAQuorum`). The runs below had them.
- A search for replaced nodes does the same if its own dials are slow, or if the members have no status.
- A search returns to the provider once that responds.
- An overloaded node refuses `/v1/relay/status` last. It had the priority of a read.

| Old and new code | Before, four runs | After, two runs |
| --- | --- | --- |
| Recovery, s | 25, 13, 14, 12 | 9, 9 |
| Dials in the 12 s of the outage | 87,000 to 88,000 | 53,000 |
| Dials to the validators from 2 s after the restart | 12,800, 16,800, 24,600, 8,900 | 1,400, 1,200 |
| Most connections of the validators | 6,500 to 9,700 | 820, 930 |

The last two runs of each alternated. With only the quorum's signatures and the budget, one run took 12 s. Most of what remains is the start of the throttled nodes.

## Busy edges

Each edge deferred the dial of a server by its own 60 to 180 s, and a new client got only as far as its second edge. So commands never reached servers that all edges had lost.
The limit is now 45 to 60 s for all edges together. A new client tries the servers after 6 s, until one names a retry time too. That costs a handshake for each session that starts in a longer outage of the servers.

**A wrong guess.** At first every client without an answer counted as new. Those that had started during an outage of every node then made three handshakes each after the restart. One that has found every node down now stays with its edge.

## Hedges in a pause and in a crowd

A server at its capacity answers in 200 ms at a queue delay of about 35 ms. Its clients then hedge, before its limiter delays any handshake. A hedge has no TLS ticket, so an edge or a server now lets such a ClientHello wait for 16 times its queue delay, up to 2 s. A client resets the handshakes that it abandons.

| Three servers on 55% of a core, two alternating runs | Before | After |
| --- | --- | --- |
| Five times the reads: failed operations | 3,493, 2,220 | 1,405, 836 |
| A pause of 4 s: recovery, s | 4, 5 | 4, 5 |
| The same: failed operations | 794, 3,975 | 3,070, 4,338 |

So the pause gained nothing that these runs can show. In the crowd, the least goodput of 2 s was then 87, 92, 98 and 93% of the greatest. A build without any hedged dial had 91, 98 and 86%, so the rest is the machine's varying speed.
Three throttled edges recovered from a pause within about 3 s with the old code, so one machine does not show the 8 to 11 s of the full size.

**Cost.** A client that leaves a dead node, or has no stored state, waits that long at a busy one.

## At full size

One run with 108,000 clients on a fast cluster, at `30674694`. The times are until half, 90% and all of the load processes had recovered.

| Case | Before | After | Target |
| --- | --- | --- | --- |
| The edges pause for 4 s | 7; 8; 9 s | 6; 7; 7 s | 6 s; 8 s |
| No node runs for 12 s | 21 s; over 33 s | 11; 13; 17 s | 12 s; 20 s |

Refused dials still kept the load machines at 85 to 95%, and the validators were at 93 to 97% for 9 s after their start. That build had no counters. On one machine, the dials to restarted validators are one relay for each search and one post for each closing session.
A new session still dials about 20 nodes in its first call of an outage, because it must find a successor in that call if every node that it knows was replaced.

## What stays open, and why

In each case the client sees the same bytes as in another, in which it must act at once.

| Case | It looks like | Test |
| --- | --- | --- |
| All edges pause, and each session hedges once | One dead edge | `TestPauseOfAllEdgesCausesNoDial` |
| Servers without edges take 300 ms | One dead server | `TestCrowdAtTheServersCausesNoDial` |
| An edge hangs, which costs a command 3 s. A node is cut off from the auditors, which costs 4 s or more | A queued handshake, and an outage of all, in which every new session would dial again | `TestFirstCallLeavesABusyServerWithinTwoSeconds` |
| Most validators pause or are down, and each new session dials all | A provider and replaced members that withhold the status. The failed check counts, so the session must see the silence itself | `TestPauseOfTheValidatorsSendsNoNewSessionToAQuorum` |

After a restart every session still needs a full handshake. Ticket keys that outlast the process would weaken forward secrecy. Sessions that close during the restart still post to one validator.

## Tests

`TestFloodOfTheValidatorsFailsNoReadWhileFinalityStalls`, `TestOverloadSendsACheckToOneValidatorAtATime`, `TestSearchAsksNoQuorumWhileTheAuditorsRecover`, `TestResponseSendsARunningSearchBackToTheProvider`, `TestOutageOfEveryNodeCausesFewDials`, `TestFirstCallReachesAServerIfBothEdgesAreBusy`, `TestBusyEdgesTogetherHoldASessionForAMinute`, `TestHandshakeWithoutATicketWaitsBehindAQueue`, and their twins in `overload.test.ts` and `relayed-status.test.ts`. The simulator checks each status that a quorum has signed against those of the honest validators.
