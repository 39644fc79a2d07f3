# Changing the contract's rules

**Decision.** Validators activate a rules version with one transaction that a quorum has signed. The state keeps the released layout. Clients learn a log's status from a summary that
more than a third of the validators sign. Options without a measurement below were rejected by reasoning.

## Problem

Three wrong results needed new rules: outdated commitments took every slot, replays filled the direct lane, and a superseded log stayed `consistent`. Released clients strictly decode the genesis
file, the contract state and every record, and a released validator rejects any block whose state root it cannot reproduce.

## Activation

| Option | Outcome |
| --- | --- |
| A height in the genesis file | Released clients refuse the unknown field |
| A height in each `node.yaml` | One wrong file splits the chain, and a devnet could not upgrade by itself |
| One signal transaction per validator, counted in the state | The first signal changes the state root, so released validators stop following at the start of a rolling upgrade |
| Mempool policy only | One faulty leader could include a superseded log's commitment |
| **Signatures are collected off the chain and included once** | Chosen. The quorum waits up to 120 epochs for running validators, so a rolling upgrade keeps its fault tolerance |

The version, the freeze height and the remembered views are list elements with the zero key, which no aggregator can have. With `-released-binary`, `TestRollingUpgradeFromReleasedBinary`
replaces 14 nodes one at a time while the released client writes and reads.

## The rules

- **Superseded logs.** Calling every later epoch `unverified` would blame an honest provider for its last epoch. Freezing at once would too, since it commits every 3 blocks. A grace of k blocks
  is too long: a fork can replace the last 6 of them after the successor is final. So it is k − 6.
- **Relayed commitments**, found while listing the bounds. Anyone could collect answers of `/v1/commitment` and post one per block. Each changes the size at which the server's next proof needs a cut, so
  a server more than a block away might never commit.
- **Block quotas**, found the same way. A sender below its quota of 25 writes could add a transaction of any size, so 24 + 76 filled a block, and `overdue` reports expire after 4 blocks.
- **The direct lane.** A leader dropped every attestation that the block had no capacity for. They now wait in order. Keys cost nothing and a genuine checkpoint costs one read, so a flood with new keys *and* new
  views can still fill the queue. It then causes refusals, never a false success.

## The status proof

| Option | Outcome |
| --- | --- |
| The final state and its finality proof | The state is one flat hash, and a provider can inflate it with 256 commitments |
| A new kind of record | Released followers fail on it |
| Existing records | None shows a retirement |
| **A signed summary** | Chosen: one configuration and 3 signatures with 7 validators. It changes once per epoch, so it is served without the core |

## The proof in `depth` mode

The stated bound was wrong. With 7 validators, a 6-block fork already has 3 correct leaders, so one faulty leader can extend it into a valid proof. A sound proof needs the witness count of leaders at depth k *or more*.
Released clients accept only the shortest chain, and requiring the longer one would reject released verdict files that were exported at finality. So the bound was tightened instead of the proof:
this mode tolerates crashes only, and `verify` prints how many faulty validators a given file tolerates.
