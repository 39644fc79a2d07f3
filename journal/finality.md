# Finality

**Decision.** `quorum` finality is the default: checkpoints are ordered by slot, votes count by target, and a block is final at depth k. `depth` mode has no votes and tolerates only validators that crash.
[clock-steps.md](clock-steps.md) has the later rule for slots after a clock step.

## Problem

A final verdict must never change, even after a long partition in which both sides reach depth k. It must also arrive exactly at depth k, including right
after a 6-block fork, because every further block adds 500 ms to cheat-to-verdict. Its proof must be small and must outlive the blocks.

## The voting rule

The first three options were rejected by reasoning and never built.

| Option | Outcome |
| --- | --- |
| Textbook FFG: only votes with the same source and target count together | A validator that sees a justification late picks another source, and its vote is wasted |
| One voting round per slot, with locking by consecutive rounds | Never locks once a vote takes longer than a slot, as it may with 100 ms blocks on busy cores |
| Checkpoints ordered by height | A validator that switches to a shorter justified chain cannot vote until that chain regrows, and one with an old disk has no bound on the heights that it has used |
| **Checkpoints ordered by slot; votes count by target; direct votes driven by messages; skip votes at multiples of 4** | Chosen. The start slot bounds every forgotten vote. Since slots have gaps, a direct vote needs the extra condition that no vote lies between source and target |

In the in-memory cluster, the final block is exactly k behind the tip in each of the first 30 slots with 4, 7 and 31 validators, and at the end of each fork of depth 1 to 6.

Each rule was removed alone to see whether the tests notice (40 random seeds):

| Change | Caught by |
| --- | --- |
| quorum of n/2 | 27 seeds, the long partition, the deep fork |
| simple majority | 6 seeds, the deep fork |
| no skip votes after the first | all 40 seeds, the long partition, the deep fork, the cluster restart |
| fork choice ignores the justified block | its own test only; no seed |
| no lower bound on target slots after a restart | its own test only; no seed |
| orphans are not returned | the fork test, the long partition |
| no purge of replays from a full mempool | its own test |

## Depth mode needs distinct leaders

"The k headers on top" is not a proof with slot leaders: an offline verifier has no clock, so one validator can sign k headers in its own future slots. The proof therefore also
needs more than a third of the validators among the signers. With round-robin leaders and k = 12 that costs no extra block for up to 35 validators. It also stops an isolated validator
from finalizing its own chain. It does not stop faulty validators from extending an orphaned branch, which is one reason why `quorum` is the default.

## Naming the block of a pruned record

A leaf cannot contain its own block's hash, because that hash covers the list's root. Appending records one block later would cost a block of latency. Keeping each block's own finality proof
makes a new validator verify signatures for all history, and a second list of all block hashes grows with every block. Instead a leaf covers the whole header except the list's root, and one extra cut
in the range proof yields that root. The cost is one more header in the proof.

## Failures found by the tests

- **A long partition never healed.** With 1,024 unfinalized blocks on each side, a transfer takes 16 round trips, and the gossip of the next slots restarted it from the final block.
  An unanswered request now excludes a new one for 4 slots, and a transfer resumes where it stopped.
- **An honest validator halted** in 2 of 2,000 random seeds. The alarm for a too-deep reorganization also ran in `quorum` mode, on the wrong guess that it was harmless there. Peers that lack the latest
  certificates can follow a longer abandoned branch, and three of them raised the alarm. It now runs in `depth` mode only; 3,000 seeds pass, the two included.

## Injected forks

Cutting the network for 2d + 1 slots gives a depth that depends on which leaders miss their slots. Instead all validators receive both branches, each follows only its own set's, and leaders
stop at d blocks until the other side has d too. A missed slot then lengthens the fork and leaves its depth alone. By default the winners' blocks are empty, because otherwise both branches would
hold every transaction and nothing would be orphaned. `WinnersIncludeTransactions` gives that milder fork.

With 7 processes, 100 ms blocks, 7 followers and two busy loops on the same 2 cores, 101 blocks were made in 102 slots with no unplanned reorganization, and forks of depth 6 down to 1 were exact (one run).

## CPU of 31 validators

31 processes, 500 ms blocks, 5 transactions a second, 7 followers, 10 s per run, on a shared 32-core VM with a load average of 15 to 20. Each variant ran at the same time as the first row, three times.

| Variant | Cores for all validators | Median delay from slot start to a follower |
| --- | --- | --- |
| first version | 1.42 to 1.47 | 13 to 17 ms |
| `GOMAXPROCS=1` alone | 1.05 to 1.08 | 30 to 35 ms |
| heartbeats only on idle connections, alone (kept) | 1.04 to 1.08 | 16 to 17 ms |

The guess was that the 21 vote signatures per block and validator would dominate. They were 10% of the profile; the scheduler was 37% and system calls 27%, so the cost is the number of frames. `depth` mode, which has no votes,
used 1.17 cores beside 1.55 for `quorum` before the heartbeat change. Sending votes to one collector instead of to everyone would remove most of the remaining frames. It was not built: it puts a single validator in the path of every lock.
