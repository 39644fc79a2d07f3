# Contract races

**Decision.** The contract has no lock and no nonce. Each sender has a slot per epoch, and epochs close and are decided at the end of a block, so the order within a block changes no verdict.
[contract-upgrade.md](contract-upgrade.md) has the later changes to its rules.

## Problem

100,000 clients attest at one boundary, and the server, four aggregators and anyone with evidence write to the same audit
state. The ledger orders them arbitrarily, and a fork replays them in another order. ContractChecker uses a lock; at 200
writes/s the attestations alone would take 500 s, and a lock holder whose transaction is orphaned blocks everyone.

## Options

| Option | Result |
| --- | --- |
| One transaction per client | 100,000 writes per epoch against a capacity of 6,000. Kept only as the capped direct lane |
| A lock or a per-sender nonce | Rejected without building: one orphaned or dropped transaction blocks all that follow it, and a repost needs a new signature |
| Decide inside the transaction that completes a quorum | Rejected: in a block with the third `ok`, the last `overdue` and evidence, the order would select among three verdicts |
| **A slot per sender and epoch; close and decide at the end of the block** | Chosen. `TestArrivalOrderInBlockDoesNotChangeVerdict` permutes such a block and gets one verdict |

Order can still *delay*: a cross-check that precedes its commitment has no effect. The contract marks that refusal as premature,
so the mempool admits it, and the poster sends it again if it is still missing two blocks later.

## Corrections while designing

- The first plan allowed one commitment per block, to bound the list that reports refer to. After a fork, several orphaned
  commitments return at once, and each newer one has a proof cut at an older one, so they would enter one per block and delay
  `saved` by that long. The list is now bounded by age (64 blocks) with 4 per block.
- Deleting a view when it is resolved would let an `ok` on an older, smaller commitment count. Such a report could come from the
  losing branch, where that view was never opened. Resolved views therefore stay until their epoch is decided
  (`TestOKOnSmallerCommitmentDoesNotCoverViews`).
- Four aggregators report one cheat with four different proofs, each under its own latest checkpoint. Hashing the evidence would
  record four convictions. The violation ID covers only the faulted checkpoint, and key if there is one.
- With a valid signature as the only condition, anyone could replay an aggregator's old transactions to use up its quota. Admission is
  a trial execution, and a replay is an error.

## Cost

`TestReplaysAreRefusedAndStateStaysBounded` runs 40 epochs; the encoded state stays within 16 bytes of its size after the third.
