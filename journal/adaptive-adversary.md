# Adaptive adversary

**Decision.** The simulator's adversary directs the provider, the faulty aggregator and anonymous clients. It reads every node's state and acts in the instant before a
victim's message is delivered. Every bound on a number of items is 2 to 4, so 9 messages fill it. Half of its seeds combine tactics at random, and half run one known attack.

## Problem

100,000 seeds of scripted cheats passed while four attacks defeated the audit. No seed reached a bound, replay never lagged, and a client retried until it was covered, so a refusal cost nothing.

## What had to change in the checks

| Check | Why the old one missed the defect |
| --- | --- |
| An attestation binds an epoch once it has *reached* a quorum, even if that refused it | Only acknowledged attestations counted |
| Without faults, every epoch is final within 6 epochs of its window; a cheated one within 2 of its start, unless the aggregators are slow | Progress was required only after the cheating schedule had ended |
| Receipts that contradict the log convict, and a conviction names the key, although the provider refuses every probe | Probes always convicted a padded branch |
| An online victim's conviction is in a block within 8 blocks | No time was checked |

On the code before the fixes, with a table of 16 views, 27 of the first 120 seeds failed: 21 with a `consistent` epoch over a cheated client, 2 without a verdict,
2 without a conviction or its key, and 2 in recovery.

One exemption remains, because the design accepts the case: a victim's receipts may be lost if the provider holds back the contradicting write, uses up the
budget for receipts on every correct aggregator, and the victim stops retrying. The epoch is then `unverified`, never `consistent`.

## Mutants

| Mutant | Broken guarantee | What the workload needed |
| --- | --- | --- |
| A full table refuses, or drops, views | G2 | A single victim on a distant branch, refused probes, and entries held back until the victim has left. 4 of 170 seeds catch the refusal |
| Outdated commitments defer without a bound | no verdict | Three patches: the slot, the bound and the order of arrival in a block. With the first two, the first catch was seed 225; with all three, 10 of 170 seeds |
| Lag discards receipts; a full table evicts them | no conviction or no key | For the eviction, an adversary that does *not* upload receipts: its own uploads caused the exempt refusal. 4 of 170 seeds |
| Lag defers a cheated epoch | G2's time | Full pages every 1.5 s. 6 of 250 seeds |
| A local gap is overdue | honest provider `unverified` | Every checkpoint of two busy epochs, attested after a listing. Floods of 9 old views caught it in none of 80 seeds |
| The first source is kept | the same | A faulty aggregator that is nearer than the server and sends one entry per page, a busy log, and no streamed entries. Late full pages on a quiet log caught it in none of 80 |
| No backpressure | the same | A publisher of up to 200 writes a second against pages of 2 entries |

A first adversary posted commitments several blocks ahead. The shrunk mempool refused some, a relayed commitment got through the gap, and the mutant survived 200 seeds.
It now gives each leader exactly one block's worth.

`ok` that ignores overflowed views survived 80 seeds and is not in the suite. Blocks filled with padded transactions are not simulated: the capacity of a block keeps its real value.
