# Deterministic simulator

**Decision.** One goroutine runs every production core on a virtual clock, and checks guarantees on every branch. This file records the first version, which
modelled the server and the clients. [adaptive-adversary.md](adaptive-adversary.md) and [simulated-cores.md](simulated-cores.md) record what replaced those models.

## Problem

The ledger, the contract and the aggregator each had tests, written by their authors against their own model of the other two. The guarantees
depend on all three at once, in schedules that a run on real processes reaches once in hours and cannot repeat.

## Design

`internal/simulation/deterministic` runs everything on one goroutine, with a virtual clock of 10 steps per slot and one random generator.

| Production code | Modelled |
| --- | --- |
| `consensus.Core`, the contract, `poster`, `audit.Core`, `api.ChooseHeader`, `AggregatorGroup.SelectAcknowledgments`, all signatures, proofs and evidence checks | network, disks, the follower's polling, the aggregator's replay and archive, the server (one process, one key, 12 cheats), clients, the owner, the faulty aggregator |

A seed draws 4, 5 or 7 validators, the finality mode, k from 7 to 9, a cheat or none, a subset of 13 fault kinds, and in one of five seeds a replacement of
1, 2 or 4 aggregators. An epoch has 24 blocks. Faults last 4 epochs, or 14 in one of 20 seeds. Then they end, and progress is required within 10 epochs.
Faults stay within the assumptions: a lost disk counts toward the faulty third or toward f, and in `depth` mode a fault that can fork the ledger lasts at most 6 slots.

- **Records are checked on every branch**, as soon as a leader sends the block. An acknowledgment binds all branches, so this finds a violation without waiting for its branch to win.
- **G2 needs no notion of a victim.** Every view with a covering epoch up to e must be a valid prefix of the audited head of a `consistent` epoch e. Honest clients therefore test the quorums too.
- **A faulty validator is two unmodified cores with one key**, on opposite sides of a partition. Each also repeats every vote that it hears, and may vouch for a block that does not exist.
- **Rules are checked besides guarantees**: quorums are recounted from the chain, vote slots increase, no acknowledgment names a signed epoch, and a recovered aggregator holds what it acknowledged.

```
go test ./internal/simulation/deterministic                                  # seeds 0 to 299
go test ./internal/simulation/deterministic -run TestSeeds -seed 1000 -seeds 5000 -v
go test ./internal/simulation/deterministic -run TestSeeds -seed 42 -trace -v
go test ./internal/simulation/deterministic -run Mutants -mutants -v
```

A seed takes about 120 ms of CPU. In a profile, verifying signatures was 25% and signing 14%. On 2 cores the default run takes 22 s and the mutation test 33 s.
A change to the workload changes what every seed means, so each seed below names its commit.

## Bugs found

**A late bundle could block all verdicts for ever** (seed 810 at `17db37f`, 1 of 4,300). The server kept committing an old checkpoint. One aggregator's bundle arrived after
the close, so its view belonged to the next epoch on the ledger but to this epoch for its sender. It reported `overdue`, two others reported `ok`, and the fourth posted neither.
No quorum ever formed, and epochs are decided in order. One aggregator that is merely down suffices. An aggregator now also reports `overdue` for a view of a later epoch
that has been unaccounted for during the whole grace period; the wait keeps the fresh views of an honest server from counting. Test: `TestViewOfALateBundleDoesNotStallTheEpoch`.

**Replaced aggregators could acknowledge a victim whose epoch was already `consistent`** (G2). It was suspected from reading the handover, and 1,500 ordinary seeds did not show it.
Seed 442 of 800 did, in a variant of `fdbbe43` with only partitions and a replacement of all four. The old group followed a branch without the new configuration, after the new group had
finished the handover. Three changes close it:

| Change | Closes | Test |
| --- | --- | --- |
| An aggregator acknowledges only as a member in the final state too, and stores the highest final sequence | the seed, and the same after a restart among lagging validators | `TestReplacedAggregatorDoesNotAcknowledgeOnABranchWithoutTheReplacement` |
| The handover counts only a peer that knows the replacement is final | a peer that passed its last epoch without ever seeing the replacement | `TestHandoverWaitsUntilTheOldAggregatorsKnowTheReplacement` |
| An acknowledgment names its configuration, and a client does not count one that it does not know | an old quorum of a faulty member, a lagging one and one member of both groups. Found by reasoning; no seed showed it | `TestAcknowledgmentUnderAnUnknownConfigurationIsNotCounted` |

Each test fails with only its change removed. Making acknowledgments wait until no configuration can still precede their epoch was rejected: they would stop whenever finality pauses.

Seeds 781 and 4065 at `17db37f` were the simulator's fault. Its replay took at most 32 entries per page and never reported lag, while each probe added an entry, so replay never caught up.
A page now ends at the source's size, or at a random earlier index. The checks and timeouts stayed as they were.

## Mutants

`go test -overlay` compiles patched copies of production files. A mutant counts as caught only by a violation of the expected property, in a seed that passes without the patch.
Each quorum is weakened by exactly one. The seeds are those of `4bd7848`.

| Mutant | First seed | Violation | With rule checks off, in 2,000 seeds |
| --- | --- | --- | --- |
| validator quorum | 19 | G4 | |
| bundles to close | 3 | rule | no G2 violation |
| `ok` quorum | 5 | rule | G2 in seed 1818 |
| `overdue` quorum | 4 | rule | no G6 violation |
| `held` quorum | 33 | G1 | |
| the client's acknowledgments | 65 | G2 | |
| the follower's witness count | 15 | progress | |
| finality without the lock | 16 | G4 | |
| every certificate locks | 1 | G4, an invalid proof | |
| a vote ignores earlier votes | 3 | rule | not run |
| no lower bound on votes after a restart | 37 | rule | not run |
| the acknowledgment epoch decreases | 3 | rule | G2 in seed 543 |
| no reposting | 2 | progress | |
| the aggregator does not sync | 113 | rule | G2 in seed 745 |
| the aggregator skips recovery | 83 | rule | not run |
| a prefix counts as equivocation | 6 | G3 | |
| a deadline of one block | 4 | rule | no G6 violation |
| slots of decided epochs are kept | 0 | G7 | |

The first plan was to check guarantees only, and 9 of 19 mutants survived 299 seeds. The defences overlap: a victim's view travels by gossip, by summaries, in a bundle and as evidence,
so one weakened quorum shows only when the others fail too. Hence the rule checks, and faults that aim at a victim. The weakened client quorum was caught in none of 299 seeds, or in one, until one seed in six
combined a single victim, a colluding aggregator, no gossip and a witness that goes down as it acknowledges. Now it is caught within 200 seeds from each of four starting points.

With two bundles, `ok` reports still vouch for every acknowledged view, so a cheat is still detected; but the verdict may audit too short a log or list no correct bundle of an attestation.
With two `overdue` reporters, the faulty aggregator and one that is cut off raise a false alarm. The G6 check cannot tell that from a justified one, because it applies only to runs whose faults are all in the ledger.

Later, two seeds in 50 got a directed schedule in place of their random one, and 7 of the 18 mutants remain rule violations:

| Mutant | Schedule | Result |
| --- | --- | --- |
| `ok` quorum | The victim reaches the faulty aggregator and two correct ones. The server withholds its log from exactly those two, and there is no gossip | G2 in seed 99 |
| `overdue` quorum | The server is honest, one correct aggregator is cut off from it and from its peers, and the faulty one reports `overdue` | G6 in seed 48 |

No schedule was built for the bundle quorum. Any quorum of `ok` reports includes a correct aggregator that acknowledged the victim, so by that argument this mutant alone cannot break G2.

Three more mutants are not in the test:

| Mutant | Result | Covered by |
| --- | --- | --- |
| `ok` ignores open views | survived 500 seeds, and 2,000 for G2 alone. A view that conflicts yields evidence in the same step, and one beyond the log is nearly always on the ledger through the bundle | `TestOrphanedViewPreventsConsistentVerdict` |
| the first fix above, removed | survived 500 seeds | its regression test |
| fork choice ignores the justified block | only stalls finality, first in seeds 126 and 230 of two workloads: too rare for CI | `TestJustifiedBlockOutranksALongerChain` |

## 100,000 seeds

Seeds 0 to 99,999 at commit `4bd7848`, after both fixes: **0 violations**. Twenty 8-core machines took 78 to 114 s each.

| | Count |
| --- | --- |
| slots | 13,856,420 |
| seeds in `quorum` mode, in `depth` mode | 70,355; 29,645 |
| seeds with a cheat, a faulty aggregator, a replacement | 72,139; 58,468; 20,049 |
| forks, partitions, outages | 108,621; 100,166; 140,685 |
| lost disks of validators, of aggregators (besides witnesses') | 19,752; 16,716 |
| clients; cheated clients that attested | 3,602,530; 264,270 |
| final verdicts: `consistent`, `convicted`, `unverified` | 209,228; 179,416; 58,605 |

## Not covered by the first version

The runtimes around the cores (`rpc.Client.Follow`, `directory.Store`, the aggregator's intake, the SDK's delivery) are modelled, so a bug in them is out of reach. So are Raft, several aggregator
groups, successor logs, log pruning and snapshots, the limit on open views, full blocks, leaders that sign blocks for past slots, and the 2-epoch bound of G2.

## A mutant that stopped being caught

Once aggregators deferred an overdue report for 4 epochs while their peers hold the log, none of 300 seeds caught `overdue_quorum`: its directed schedule isolated an aggregator for only 4 epochs.
The isolation now lasts 14, and seed 48 catches it.

**Review of that change (`6470612`), by a model that did not write it: as strict, accepted.** No check, limit, timeout or seed changed. Of the 20 directed seeds from 48 to 998,
the mutant violated G6 in 0 with the old schedule and in 20 with the new one; the unmodified code violated it in none with either. Two side effects: outages in these seeds
can last 224 slots instead of 64, because their length derives from the same field; and these seeds no longer end the isolation within the deferral. The longer schedule later
found a real false alarm (seed 448 in [simulated-cores.md](simulated-cores.md)).
