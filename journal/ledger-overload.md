# Validators under a flood of submissions

**Decision.** Public calls reach the core through four shares of 15% of one core: submissions and queries, of registered nodes (served round-robin) and of everyone else. A direct attestation that is redundant, waits
or was just refused is answered before any signature is verified. Forwarded transactions have their own inbox, which yields to blocks and votes.

## Problem

Clients that repeat a direct attestation in every block made the validators lose slots and fork. Each submission was verified in full, and each one that found its sender's limit reached executed the whole mempool again.

## Measurement

3,000 attestations with 1,500 distinct views, each sent to 3 of 7 validators in every 500 ms block for 20 s: 18,000 a second, or 90 times the ledger's capacity, over HTTP. The two versions ran alternately on a
32-core machine that had other work (load average 17 to 59).

| Version | Blocks in 41 slots | Reorganizations | CPU seconds of all validators |
| --- | --- | --- | --- |
| ec8cefd | 40, 37, 31 | 1, 0, 2 | 130, 120, 104 |
| with the queues | 41, 41, 41 | 0, 0, 0 | 54, 56, 50 |

With all 14 nodes pinned to 4 cores while the load average was 87 to 167, both lost slots: ec8cefd made blocks in 50%, 58% and 44% of them, and the new version in 88%, 69% and 65%. On 2 such cores,
before refusals were remembered, there was no clear gain: 45%, 32% and 26% against 38%, 35% and 59%. In the last 4-core run, TLS handshakes took 31% of a validator's CPU and the core 27%.
The changes were not measured separately.

## Lost slots on busy cores

The same flood for 30 s, with all 14 nodes on 2 cores of an otherwise idle virtual machine, one run each:

| Build | Blocks in 68 slots |
| --- | --- |
| With the queues | 61 |
| Waiting handshakes and submissions yield to other goroutines | 63 |
| Forwards have their own inbox | 66; on 4 cores 68 |

Every validator forwarded each new transaction to the next leaders, outside their time shares. Up to 768 such messages stood before a block in the leader's one inbox, and a full share dropped the block.

Three more runs on 4 cores had 68 blocks in 68 slots and no reorganization. The validators together used 1.0 to 1.4 cores.
