# An independent mock provider

**Decision.** `internal/simulation/mockprovider` tests the audit from the outside. It runs 4 real validators, 3 real aggregators and the Go SDK against a provider that also has the fourth aggregator's key and anonymous clients.
An aggregator defers `overdue` for at most 8 blocks while a closed epoch has a view beyond its log, unless it is itself the cause. Other deferrals keep the bound of 4 epochs.

The mock was written from the protocol documents, by a model that wrote none of the product. The aggregator's deferral code had been read before the delay strategies were written, and later cases came from reading the code around each finding.
It does not speak the aggregators' peer protocol, which only the deterministic simulator covers.

```
go test ./internal/simulation/mockprovider                                  # 60 ms blocks, outcomes only
go test ./internal/simulation/mockprovider -full -parallel 4 -timeout 30m   # default ledger, floods and deadlines
```

All figures are single runs on a 32-core machine that other jobs kept at a load of 20 to 160.

## Findings

| Provider's behaviour | Before | Change |
| --- | --- | --- |
| A valid read proof with 400 further cuts, on a padded branch | 8 receipts exceeded the upload limit, so no conviction | Observations narrow a proof of over 96 hashes. The limit fits 64 of the largest |
| A batch path of 32 siblings for a read of 65 keys | The read was accepted, but its receipts had 33 and did not decode | The response is rejected |
| Spends the receipt budget; the stale key is in the eighth upload | The first upload got 429 and the others were never sent: `unverified` | Refused uploads are repeated after the others |
| A read of 1,024 keys, and the victim closes | The view query ended after 2 s and evicted the receipts that were still being sent: no conviction | Each upload restarts that timeout, and a running query keeps its receipts |
| The same read, at a load of about 100 | Conviction after 11.2 s. Each upload was held for 250 ms, in case the replay reached its view | A query far beyond the log is not held: 6.3 to 6.7 s in three runs |
| An endless log of ticks, or one value a second | The cheat's epoch was final 300 blocks after its start | 112 blocks; the promise is 120 |
| A full page every 1.5 s | 125 blocks | 108 to 112 blocks |
| The faulty aggregator keeps 1,200 submissions at each validator | Conviction after 9.0 s: registered nodes shared one queue | 6.5 s, with a queue for each |
| None; found by reading, with two groups | A quorum of group 1, which has no values, raised `saved` | Only group 0 counts |
| Uploads whose views wait for the replay | They held the 512 upload slots. The victim still got through, in 7.0 s | The slot is freed before the wait |

Nothing produced a wrong `consistent` or a wrong confirmation: repeated and foreign cosignatures, two branches with a restart, forged relay answers, invalid and withheld entries, inconsistent pages, or a view for one member at the end of the window.

## The deferral

With the default parameters an epoch closes at block 77. The grace period, 12 reports, finality and a 6-block fork leave 8 blocks within 2 epochs.

| Option | Result |
| --- | --- |
| 8 blocks for every deferral | Rejected on paper. Backpressure allows 64 MiB of values in transit, which takes 22 s at 3 MB/s, so an honest provider would be `unverified` |
| 8 blocks only while a view is beyond the log | Chosen. Without such a view, everything attested is on the replayed log, so a delay hides nothing |

Epochs are decided in order, so the aggregator then reports all earlier undecided epochs together. One after another, each would add 16 blocks.

The old test for local lag, a page that takes over 200 ms or a full page, was true whenever the provider wanted. The new one times only the node's own stages, against 10,000 entries a second.
That is twice the default `min_write_rate`, so an honest server paces itself to any node that passes it.
My first version extended the bound for restarts and slow pages, and forgot a partition, after which the backlog is just as large. Missed blocks now count too.

## Publishers that outrun the aggregators

A devnet was offered 4,000 writes a second for 120 s. Each aggregator had one core, and was stopped for most of every 100 ms.

| `min_write_rate` | Aggregators' replay | Result |
| --- | --- | --- |
| 300 | About 1,000 entries/s | The server took 1,109 operations/s. All 6 epochs were `consistent`, decided at blocks that are final 90 to 114 blocks after their start |
| 5,000, the default | 500 to 1,500 entries/s | The lag reached 400,000 entries. All epochs were `consistent`, but epoch 0 only at block 452 |

So the old assumption that aggregators keep up with the server is reduced to a sizing rule, not removed: they must replay more than `min_write_rate`.
Its default is now 100; [confirmation-cost.md](confirmation-cost.md#aggregators-that-answer-late) has the runs with that.

## What stays `unverified`

A padded branch is not convicted if the provider withholds the contradicting write, spends the receipt budget until the victim leaves, and refuses probes. A larger budget would gain nothing.
A withheld write is unconfirmed, so the provider can also receipt it at a higher index on a third branch. The two receipts then fit one valid log, and no evidence exists.
The `unverified` cases of the mock do that. A confirmed write is in the aggregators' log, where a receipt that misses it is exempt from the budget.

## Datagrams, shared queries and relays

Another model that wrote none of the product extended the mock to the rules added since `69fbf9a`. It read the documents first, but it read the code before it wrote the cases, and most findings came from there.
Figures are single runs with `-full`.

### First pass

| Behaviour | Before | Change |
| --- | --- | --- |
| The view query passes, but the later fragments of its receipts are lost | `unverified`. The HTTPS hedge was due after 3 s, which is also the upload's timeout | An upload hedges after 1 s: convicted in 7.4 s |
| Two view queries reach only the faulty member, which answers `matched` | Convicted in 13.9 s. The process kept the failed result for 1.5 s and answered the repeats from it | Only a result with an honest member's answer is kept: 7.9 s |
| The honest members hold a retirement, and the view query takes 2 s | A session's first call asked one validator, even after three answers without `is_status_normal` | An overload permits that only in an established session with at most f answers |
| Reads take 2 s, which inflates the round trip. The relay and the faulty member are silent | 0 of 8 attestations were accepted within the window. The relay got 7 s, and the hedge to the spare member was due at the timeout of 5 s | The relay gets at most 2 s, and the hedge is due after 1.7 s: 8 of 8 |
| The same, and `Close` has a deadline of 3 s | The relay took all of it | It gets half |
| The same in the TypeScript SDK, in virtual time | Its formulas gave the relay 7 s, and the first member of a view query over 7 s | 2 s and 1.5 s; its attestations hedge like Go's, without a test |
| Each member gets 10 pushed pages a second, with a genuine checkpoint and 8,192 forged writes | Their signatures were checked on every core before the proof: 81 s of CPU in the test, and a conviction in 8.1 s | Only proven pages are checked, and only servers push unverified ones: 19 s and 6.5 s |

Four of these have one cause: a delay that grows with a value the provider controls, or that was raised against overload, inside a timeout that stayed fixed. The simulator models those drivers, so it could not see them.
I expected the forged pages to exhaust the memory, because nothing waited for their checks. At this rate the process used 296 MB instead of 132.

The sample during an overload protects the validators. It stays for established sessions, because G9 is about a session's first call. I did not measure the validators' load after the change.
Dating a relayed boundary from its request would remove the provider's remaining 2 s there, but lets it make clients attest too early. The waits can still add up to more than the window if the faulty member is also the client's relay.
The view query has then already put the view into the operation's epoch.

### Second pass

It found no defect in the code.

| Behaviour | Result |
| --- | --- |
| Each datagram five times | Convicted in 6.2 s |
| Aggregators echo probes and get no other datagram | 9.7 s, with little margin. It was 10.9 s with the validators in that state too, which falls under the documented exception for saturation |
| The victim's view is queried first, with an invalid and a valid signature, so `unknown` is cached | 6.4 s |
| The queue of joined queries is full | 6.5 s |
| The faulty member answers first, with evidence that only it has | 6.1 s |
| It gives its peers cosignatures of other heads, and malformed or late acknowledgment trees | One honest member still returns a confirmation and a quorum of acknowledgments |
| It gives the server's core late, invalid cosignatures and false progress | No invalid confirmation; two honest members set the pace |

The last row corrects a claim of the manual: with a lying member the server does not wait for the slowest honest one, whose `ok` the verdict needs. That follows from the rule, and was not run on a devnet.
The mock replaces the server, so values stored by reference were only read: a value is pinned only after its hash, signer and version are checked.
