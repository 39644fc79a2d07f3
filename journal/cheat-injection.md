# Cheat injection

**Decision.** A cheat is a private branch that the simulation grows from one genuine receipt and signs with the server's key, so the nodes contain no cheating code. A conviction counts only for the cheat whose checkpoint it rests on.
The times below start at the attestation; [online-victims.md](online-victims.md) replaced that measure.

## Problem

The audit is tested only if a cheat looks like a real one: valid server signatures, a real SDK that accepts the
response, real sockets. The node packages must contain no cheating code. And after the first conviction every epoch
is `convicted`, so a verdict says nothing about the second cheat of a run.

## Options

| Option | Result |
| --- | --- |
| Cheat switches inside the server | Not built. One wrong flag would convict an honest provider for ever |
| A second server cluster, started from a copy of the state | Not built. 100 cheats would need 100 copies of 1,000,000 keys |
| A private branch grown from one genuine receipt | Chosen |

A read receipt has the state root and the proofs of its keys, and `/v1/proof` gives any node of the log below it.
That is enough to append ticks and writes, link a victim's earlier views, and sign. A branch takes a few kilobytes,
whatever the size of the directory. Padding is one valid tick repeated 2^32 times: every perfect subtree inside it has
one hash per level, so any cut can be proven from 48 hashes.

Cheats towards the aggregators and the ledger use the devnet's route blocking, or kill one node and bind its port with
its key. Each cheat records the checkpoints that it signs. A conviction counts for it only if the evidence rests on one
of them, and a conviction that rests on none fails the run.

## What failed

**A fork cannot hide a commitment.** `losing_branch_commitment` first submitted its commitment in the first losing block
of an injected fork. The server was convicted, but in both runs 78 and 89 receipted writes never became `saved`. The likely reason is that
validators return orphans to the mempool, so the private commitment was included again, and the real log could not
extend it. Such a cheat is not "only on the losing branch". Now one validator is partitioned, takes the commitment in a
block of its own, and rejoins only when the chain has a larger commitment. The orphan can then never apply, and the
aggregators must adopt it from the orphaned block. They do, and writes are saved.

Two more errors followed. The confirmation asked validator 0 for the side branch, and never found the block; it now asks the
partitioned validator. And in 1 of 4 runs that validator had an honest commitment that the followed tip lacked, so the proof had no cut at
its size. The proof now has a cut for every commitment seen since the partition: 16 of 16 runs passed.

**A writing victim also reads its registration.** `drop_write` and `split_view` timed out in every run, because the
branch could prove only the target key. It now also holds `_publishers/NAME`.

**A hidden rollback without receipts stops the honest servers.** The epoch was `unverified`, as it should be. But the
padded view then stays open on the ledger, and a server never signs while it is behind a checkpoint of its own, so saved
writes could not be read back and G1 failed. The server is right, and the check stays strict; the scenario parser refuses the combination.
The same stop is possible, though not observed, for a `padded_branch` without receipts that is attested within about 0.5 s
of a window's end, before the rollback probe is sent.

**Placing a transaction in a fork depends on timing.** The cheat acts when the last common block exists, and the
first exposing transaction must be in one of the 6 losing blocks: 1.2 s at 200 ms a block. Overdue reports start 4
blocks after an epoch closes, so for the withholding cheats the fork is aimed at that height. With a load average of 40 to 90 on 32
cores, no run missed. At a load average that reached 426, 4 of 84 runs missed the fork. Each had the right outcome,
and each failed, because a cheat that did not take effect tests nothing. The same 4 passed unchanged at a load average of about 100, in
the first losing block. `losing_block` in the report gives the position.
On the less loaded machine it was 1, except where evidence waits: 2 or 3 for receipts beyond the log and for the probe, and sometimes 2 for a victim's write.

## Measurements

One shared 32-core AMD EPYC machine with a load average above 40, 7 validators, 500 ms blocks, `quorum` finality,
1,100 operations/s. One run each.

| Run | Convicted by their own evidence | Attestation to final conviction, p50 / maximum |
| --- | --- | --- |
| 100 cheats of 5 kinds, 5 every 3 s | 100, with 100 convictions | 6.19 s / 6.72 s |
| 100 cheats of 10 kinds at one instant | 100, with 112 convictions | 6.26 s / 7.05 s |
| 30 cheats of 5 kinds, 5 in each 6-block fork | 30, with 30 convictions | 12.68 s / 12.70 s |

The demo (150 ms blocks) takes 24 s and 22 processor seconds under `taskset -c 0,1`. Its cheat waits for the first final
verdict, not for a time, so a slow machine shows the same steps in the same order.

## An old commitment needs a first one

`old_commitment` at 0 s failed once in the end-to-end test, with no write saved: it had blocked the servers before their first commitment reached the ledger, so
there was nothing to repeat. The cheat now waits for that commitment. The test and its checks are unchanged.
