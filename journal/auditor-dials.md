# Dials to the auditors for attestations, boundaries and statuses

**Decision.** These requests share the connection of a session's reports to one member, and ask a busy relay again before they dial. A session that sees slow dials leaves the members' handshakes to the reports.
`session.RelaySchedule`, `status.Tracker` and `status.DialMonitor` hold the rules.

## Problem

At Woodvale's size the four aggregators complete 9,000 to 13,000 handshakes a second, and the seven validators 4,000 to 5,000. That is one handshake for each session in about 10 s.
One failed relay call cost an attestation 3 or 4 dials and then 3 validators, and a boundary query 3. A status check reached 2 members and 5 validators within 3 s. The first 15 s of a withholding caused 2.5 million dials.

## Steps at full size

Each figure is one run with 108,000 independent clients on separate machines. Changes of the reports, the nodes' admission and the provider's dials landed between the runs, and the hosts' load varied, so no column shows a change by itself.

| Case | Before | One member, and retries of busy relays | Also the overload signal, and the early end of a confirmed delivery |
| --- | --- | --- | --- |
| Recovery from a 4 s pause of the servers; of the aggregators (median process) | 10 s; 8 s, and some never | 4 s; 4 s | 3 s; 3 s |
| From 15 s without two aggregators | Not measured | Not in 26 s | 7 s |
| From 15 s of withholding | Most not in 35 s | About 25 s | 6 s, and 11 s for the last process |
| Dials to the auditors in that withholding, per session | 16 | 4.1 | 2.4, of which 1.83 completed. A slower run had 3.4 and 1.17 |
| From 12 s without any node | Most not in 50 s | Not in 35 s | 21 s for half, and over 33 s for the rest |

With the last rule for boundaries, a withholding cost 1.71 handshakes per session, and 19% of the dials were refused. Seven members with 8 cores, which hold a connection for every session, had 1.05 and 0.04%. Each is one run.

## On one machine

400 sessions a second end behind an edge, and the aggregators pause for 3 s. They share 55% of one core, of which the host withheld a varying part. The runs alternate. The older program already has the ordered handshake queue.

| Three runs each | Before | After |
| --- | --- | --- |
| Recovery, s | 2, 2, 6 | 1, 1, 1 |
| Failed operations | 1,181, 1,624, 2,852 | 1,089, 1,097, 981 |
| Handshakes of the aggregators | 1,735, 1,585, 1,352 | 213, 198, 243 |
| Handshakes of the validators | 315, 533, 555 | 0, 0, 0 |

The newer program also has the changes of the reports and of the provider's dials. With 30% of a core, the older program did not recover in 19 s. Two runs of an early form of the fix did not either, but the host left them too little CPU for the load before the pause. The final form was not run there.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What follows a busy provider? | It is asked again for 4 to 8 s if the attestation can wait | A member's relay at once: 3,600 handshakes a second are a third of the members' capacity |
| What follows a silent member? | The next member's relay, up to f + 1 | The direct step: its dials join the same queues. With f + 1 silent, it has no quorum anyway |
| What follows f + 1 busy members? | A confirmed session stores its attestation and leaves | Waiting and going direct, which was built first. Closing sessions stayed for up to 19 s, filled the edges' 162,000 connections, and made 206,000 dials in 12 s |
| When does a confirmed attestation go to the ledger? | Only if no relay was busy | Always: the ledger takes 8 a block. Never: a client that reaches no aggregator could not get covered |
| Who answers a status check while the servers are down? | The edge, which asks the validators itself | The members, at one handshake for each session |
| What precedes a quorum of validators? | One validator's relay, whose status is fresh | One validator's plain proof: it has no age, so a faulty validator could hide a successor |
| How does a session know of an overload? | From its own slow or dropped dials, if a member has accepted a connection | From the provider, which could feign it. From slowness alone: dead members would then keep a new process from the validators |
| When is the boundary needed under `require`? | Once a report has ended without a match | For every view that is unconfirmed for 1.9 s: those queries were four times the reports |

## Wrong guesses

- **Retries alone suffice.** With them the local case still had no recovery, and the relay answered no attestation. Its limit never fell below 512 pending requests, which slow aggregators did not finish within a batch's 900 ms, and the retries kept it full. A batch that fails now lowers the limit to 32.
- **Only fast batches should raise that limit.** At full size, the members' other load kept every batch above 300 ms, so the edges stayed at 32 and refused 97% with all members up. Every batch that succeeds now raises it.
- **A connected member costs no dial.** A full port evicts an idle connection within a second, and the next call dials again.
- **Refusals are free.** Retries every 0.25 to 2 s made 130,000 refused calls a second, which saturated the edges. They now back off to 4 s, and to 12 s in an overload.
- **A silent member's turn can be 3.5 s.** A first call whose relays were all silent then timed out before the validators, which a browser test showed. Only an overload lengthens the turns now.
- **One nonce serves a whole check.** With longer turns and a short epoch, the later sources' answers were rejected as old.
- **An answered report ends the need for the boundary.** Its confirmation counts only after the status check, and in that gap 12,000 sessions a second started the query.
- **A delivery that no member relays can simply end.** The simulator showed an idle client that never learned of replaced aggregators. It now checks the status.
- **A valid status needs no check in an overload.** That [hid a conviction](bug-deferred-status-check.md).

## Costs

- `Close` can last up to 20 s without a quorum, and a confirmed session's attestation can be left to its next run although the ledger would have taken it.
- Under `require`, a victim that reaches no aggregator attests after one epoch instead of at the boundary. Members that seem overloaded delay its post by about another epoch.
- A running client whose provider and aggregators have all vanished finds a successor only up to an epoch later. A new process asks a validator within its first call, as before.
- The TypeScript bundle grew by about 2,300 bytes. That SDK sees no dial, so it takes members that have never answered for gone, and was not measured under load.

## Still open

- While the validators sign no status, each new session dials a quorum of them: 24,000 dials a second in a 4 s pause. A first read cannot tell that from an outage of the ledger, which it must outlast.
- After an outage of every node, the status checks of sessions without a valid status cost the validators 3 dials for each session. No block came for 4 s after their restart.
- While reports are slow or fail, boundary queries still cause 6,600 calls a second to the members. That is not traced.
- The simulator has no handshakes, so only unit tests cover the rules for overloaded members.
