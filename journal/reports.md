# Reports of unconfirmed views

## Problem

A provider that withheld its log or its confirmations could turn its clients against the aggregators. Each unconfirmed read asked one member and then all,
each twice (the view, then the receipts): up to 8 requests and 4 handshakes. Queries of one client overlapped, had no jitter, and stopped after four repeats.
The hedging was in the SDKs' drivers, so the simulator ran a model of it, and never saw these rules.

## Design

One request carries the view and its receipts to one member. That member compares the receipts with its log, adopts the view, and forwards the report to its peers.
It returns their signatures, or 2f + 1 cosignatures if it has them. The session core selects the member and decides every repeat.

| Question | Options | Choice |
| --- | --- | --- |
| When is a report delivered? | f + 1 signatures | Not enough; see below. 2f + 1, or f + 1 that keep the receipts once f + 1 members have answered themselves or all were asked |
| What does a peer sign? | The view | The view and the hash of the receipts. Otherwise a faulty member forwards the view alone, and the victim leaves without a conviction that names its key. A matched view needs no receipts, so its signature is cached |
| To whom is it forwarded? | f peers and a hedge; all | All, and the member answers after 2f. It needs no hedging loop, and it replaces the gossip of these receipts, which dropped what exceeded its budget |
| Does the member verify its peers' signatures? | Yes; no | No. The client does, and goes to the next member if too few are valid |
| What if the budget for kept receipts is spent? | Refuse, so every client repeats; sign "compared, not kept" | Sign. A receipt that misses a confirmed write convicts on arrival, without budget. The others stay with the client for its attestation |
| What ends an attempt? | Cancel it at a timeout | It only becomes late. A canceled request can never finish on a slow uplink, and the timeout cannot follow the measured round trip, which the provider inflates |
| Do views wait for the attempt in flight? | Yes | Yes, and then go together. So a client has one attempt in flight, and a gateway with many unlinked views is not limited to one for each round trip |

### f + 1 signatures are not enough

With f = 1, the provider withholds its log from honest member A, and member B is faulty. The victim reports to B, which forwards only to A.
A lacks the revocation, so the receipt contradicts nothing there. If A's budget is spent, it does not keep the receipt either. The victim has f + 1 signatures and stops.
Any 2f + 1 members include an honest one that has cosigned the revocation. Two such sets also share an honest member, where the receipts of two unconfirmed branches meet.

### One member must not end the wait for a confirmation

A faulty member can return its peers' `matched` without their cosignatures. So a waiting call asks f + 1 members itself, unless f + 1 have signed that they lack the view.
The cost: with two members paused, a session's first call under `wait` takes up to 3 s, where hedging to all took about 0.5 s.

### Paused reads need the provider too

Under `require`, reads pause while a report has had no f + 1 signatures for 1 s. A client that can reach no aggregator would then never read again, although the provider has recovered:
only a later response could confirm the view, and reads are paused. So each repeat after the first round also asks the provider for that view's confirmation.

## Measurements

One machine, with other work on it. Four aggregators share one core, and seven validators another. 2,025 sessions without UDP make 1,200 operations a second under `require`, and the fault lasts 16 s.
Handshakes are those on aggregators and validators during the fault and the next 10 s, for the about 3,105 sessions of that time. Each row adds to the one above. One run each, unless there are several figures.

| Withheld log | Handshakes per session |
| --- | --- |
| One report through one member | 3.55, 3.39 |
| Reads also pause while a call waits in vain; a relay covers a view whose receipts are reported | 3.38, 2.75, 3.10 |
| Uploads share steps of the core, and do not wait for a checkpoint that has stopped coming | 2.63 |
| The client stays with a busy member; 2.75 s under `require`; the last entry is cached | 4.15, disturbed by other tests. 80% of the requests got 429, because uploads that waited for the core held all slots |
| Receipts that contradict nothing are not kept while 256 uploads wait; the nodes' new admission rule | 2.13 |
| Retry 2 does not ask members that lack the view | 1.60, 1.78 |
| The backoff doubles with each round; later changes to admission and to the transport; a quieter machine | 1.15 |

Withheld confirmations cost 1.01 handshakes per session with the first row and 1.09 with the last, and no goodput.

With the log, the confirmations and every relay withheld, 100 victims were cheated at one instant and killed 5 s later. All 100 convicted in each run.
The slowest conviction was final after 17.0 s with the first row, and after 9.6, 9.6 and 9.7 s with the last two. Through a 6-block fork, 25 of 25 convicted within 13.5 s, and 25 of 25 within 13.8 s.
The runs without a fork still had 3.2 to 4.1 handshakes per session, a fifth to a half of them on the validators, to which a status check goes if the provider and the aggregators do not answer it in time.

The aggregators' core stays 88 to 99% busy during a withheld log, because each member examines every report. Handshakes take a third of it, and the selection of keys for probes a sixth.

## Wrong guesses

- An attempt after a failure takes at most 64 receipts, oldest first. A report that every member refused then starved the ones behind it, and a call with 128 receipts waited until its deadline.
  Moving attempted reports to the back fixed that, and made two reports alternate so that each saw only two of the four members. Each report now remembers which members it has asked.
- The first handler held one of 8,192 slots for the whole report, including its wait for the replay and the peers. Cheap reports could have kept a victim out, as view queries once did. Only the comparison of receipts holds a slot.
- The comparison waited up to 500 ms for a checkpoint, for each receipt. With the receipts ahead of the view, a provider that withholds checkpoints could have delayed a report by 32 s. The wait is now once for each upload.
- One request per report looked sufficient. But the first burst made members late, each late client dialed the next one, and the handshakes kept them late: nearly four connections per session, as before.
- The delay first doubled with each attempt. A victim whose first two dials to each honest member failed then convicted after 11.8 s. It now doubles with each round of members.
- The mutants of these rules survived the existing workloads, whose victims soon attest and rarely ask the faulty member first. The workload `reports` fixes both, and catches each within four seeds.

## One conviction for one cheat

Evidence without receipts used to wait 100 ms for them, which is less than many round trips. A reported view now needs no wait, because its receipts come first.
Any other view waits 1 s, since its receipts follow an acknowledgment. Cosigning stops at once in both cases.

## At a quarter of Woodvale's load

`woodvale-phones-cheats.yaml` with 7 validators, 2 edges, 100,000 keys and a quarter of the rates (27,000 sessions), for 40 s on an idle 32-core VM. Confirmations are withheld from 12 s on, and 100 cheats follow from 18 s on, five every 0.7 s.
In three runs all 100 were convicted, at a p99 of 7.3, 7.4 and 8.9 s. The third release could not open the sessions there. Each session made 4 connections, and the aggregators took about 510 µs per completed operation.

All three runs failed the completion check, with 57% completed. Only the first load process knew of the cheats, so the others kept requiring confirmations from a convicted log. They now follow the scenario's times,
so the load after the first cheat is another one than in these runs. A second cause showed in a small run: a cheated session needs more than the 3 descriptors that `simulate` had reserved for it.
