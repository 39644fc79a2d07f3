# Fork-safe attestation

**Decision.** A client gets durable acknowledgments from 2f+1 aggregators, and `consistent` needs `ok` from 2f+1, so safety rests on a withheld report and not on a transaction that survives a fork.
The first release refused unknown views when its table was full, which let a provider have its victim refused. They now overflow to disk ([aggregator-bounds.md](aggregator-bounds.md)).

## Problem

A client attests once and goes offline. A fork of 3 to 6 blocks may then orphan whatever carried its view. If the view
is lost, a cheat hides on the losing branch; if its absence counts against the server, an honest one gets an alarm. The ledger
takes 200 writes/s, so 100,000 attestations would need 500 s even without forks.

## Design

The client gets durable acknowledgments from 2f+1 aggregators, and a `consistent` verdict needs `ok` from 2f+1. The two
sets share an honest member, and that member reports `ok` only when its replayed log contains the view. So safety rests on a
report that is withheld, not on a transaction that survives. Three rules make this hold on every branch:

1. The acknowledgment epoch is stored and never decreases. If a fork reopened an epoch for acknowledgments, an `ok` that was
   signed before the new view arrived could be replayed on the new branch.
2. Nothing tracks a submission. At each tip the core derives what is missing, and forgets a source only when a final state has it.
3. A checkpoint is valid on every branch, so those in orphaned blocks are adopted like any other.

Each rule was removed alone from the core, and the tests against the real contract were run:

| Weakening | Test that fails |
| --- | --- |
| The epoch follows the tip down | `TestForkAndRestartChangeNeitherEpochNorBundle` |
| No adoption from blocks | `TestTrustAsiaCheckpointOnLosingBranchIsConvicted` |
| Recovery from one peer fewer | `TestOldDiskRecoversViewsBeforeAcknowledging` |
| No handover from replaced aggregators | `TestLateAggregatorsWaitForHandover` |
| Own lag counts as overdue | `TestOwnLagIsNotOverdue` |
| `ok` ignores open views | None at first. In every test the view also reached a bundle, and the contract's cross-check masked the missing rule. `TestOrphanedViewPreventsConsistentVerdict` now covers a view that appears after the bundles are signed |

Rule 2 was not weakened; `TestHonestServerIsConsistentThroughForks` drops the transactions of six forks for good.

## Folding costs nothing

The first plan kept the largest confirmed view as the folded one. That needs a signature check and a synced write whenever a
larger view arrives, which is in almost every batch. Instead the log is synced before it becomes visible, and the bundle carries
the log's own checkpoint, which extends every confirmed view. A confirmed view then needs neither. The first plan was not built.

Profile of 300,000 attestations on 8 cores, per attestation:

| Stage | CPU |
| --- | --- |
| Decoding and the client's signature, in batches of up to 128 | 26.8 µs |
| Comparing one view with the log | 1.9 µs |
| Duplicate check, bundle tree, append and fsync (the only serial stage) | 2.2 µs |

100,000 attestations took 2.2 to 2.4 s on 2 cores and 0.63 to 0.72 s on 8, sender included. Pebble was not tried for attestations:
a synced key costs about 13 µs there, six times the whole serial stage.

## Bounding unknown views

While the server withholds its log, every view is unknown. These options were judged by argument, not measured:

| Option | Result |
| --- | --- |
| Keep the largest | Unsound. The server serves the larger view later, and a smaller one on another branch is forgotten |
| Evict, and never report `ok` again | Sound, but any long outage of an honest server ends consistent verdicts |
| Merge views with the server's proofs | A server that withholds entries withholds proofs too |
| Refuse new unknown views when full (chosen at first) | No promise is made, and the attestation stays in the client's outbox. Wrong: the provider can fill the table just before its victim attests |

Only views that stay unresolved on the ledger cannot be refused. They have reserved room, and the second option applies beyond it.

## What went wrong

- **Replacing aggregators lost a cheated view.** The contract dropped the old configuration at the new one's first epoch, so aggregators that
  started later had nobody to ask. A bundle carries only the largest unknown view; with the log withheld, that one was honest and a smaller one
  was not. The test got `unverified`, then `consistent`. The contract now keeps the predecessor until the new set's first consistent verdict,
  and only summaries from after the old set's last epoch count.
- **Retention trusted the server's clock.** Pruning by entry timestamps needed no state, but a test log dated a week ahead was never pruned.
  It now samples the audited size by local time.
- **The first fetch loop waited for every source** when the first had no entries. On an idle log it would have sat in the peers' long polls while the server
  already had more. A round now ends at the first answer, and all sources are compared only while a view stays unknown.
- **Evidence was built too early.** On real processes under load, 85 cheats were all convicted, but 5 convictions did not name the
  cheated key. A view conflicts as soon as the replay passes its size, which can be before the replay reaches the hidden write, or the write that the
  branch moved forward. Receipts that show no difference, or only a missing version, now wait up to 400 ms for more entries.
  After that, one run with 100 cheats at 4,000 operations/s gave exactly 100 convictions, each naming its key, 6.0 to 7.0 s after the attestation.

## Left open

Own lag and a slow server cannot always be told apart. A server that keeps sending full pages of a very long valid log delays the verdict
without an overdue report, for as long as it can produce them. [mock-provider.md](mock-provider.md#the-deferral) has the bound that closed this.
