# The history checker and the load generator

**Decision.** The checker decides linearizability by version order, with a sort and one sweep per key, and the load generator is an open loop with its own queue.
[checker-clock-tolerance.md](checker-clock-tolerance.md) has a later correction.

## Problem

Ten minutes of Woodvale's traffic are 38 million operations, and every run is checked. A general
linearizability search cannot do that: Porcupine gave no result in 90 s and 16 GiB on 200,000 such operations
at concurrency 200 (measured before this checker was written). The checker must also say *which epoch* should
have caught a violation, and the generator must not be the bottleneck of what it measures.

All figures below are from one 32-core AMD EPYC VM that other jobs were using (load average 45 to 100), one run
each. They compare designs; they are not the product's performance.

## Linearizability by version order

Every write names its version, so the order of the writes is known and keys are independent. Each operation
gives a bound on the key's version at its invocation or its return, and the history is linearizable exactly when
no bound contradicts another and each version has one write and one value. That is a sort and one sweep per key.

- A write of unknown outcome has no return. It counts only if something proves its version, and the earliest
  one with the right value is then the best choice.
- A conflict proves that the version had been reached, and nothing about its value.
- A violation is a pair of operations, and its epoch is the later of their covering epochs. Blaming the stale
  read alone would be wrong for a dropped write: the "stale" readers there saw the real log, and their epoch may
  rightly be `consistent` before the victim attests. Keys with a violation are swept again, keeping the
  witnesses that are best in either return time or epoch, to find the earliest epoch that covers a pair.
- A recorded cheat must not excuse an unrelated bug, so a third sweep leaves out the victims and must be clean.

The test against Porcupine has 30,000 seeded histories of up to 12 operations, with unknown outcomes, conflicts
and random damage. 10,490 are not linearizable, and the two checkers agree on all, at the first attempt.
`BenchmarkRunChecks` checks 7.7 million operations/s on 8 cores, so about 5 s for a 10-minute run by extrapolation.

Rows are 48 bytes without pointers, appended to chunks in 256 partitions by key: 1.8 GB for 38 million, which
the garbage collector does not scan. A value is compared by 64 bits of its hash. That is enough for accidents
and injected cheats, and the SDK has verified the full hash. No other layout was built.

## Checks that were wrong at first

| Check | What happened | Change |
| --- | --- | --- |
| G7 | An overloaded run took 1,203 ledger writes in an epoch against a bound of 600. The bound left out the ledger's direct lane, which the SDK uses when no quorum answers in time | The lane's fixed capacity is added once a client has used it |
| G5 | The busiest publisher sent one attestation without operations. The SDK does that when a client has more views than fit in one; that run kept no history to confirm the cause | An empty attestation is allowed within an epoch of one that has operations |

Both changes were too wide, and the guess about G5 explained 1 of 26 later cases. [independent-check.md](independent-check.md) has their replacements.

G5 also found a real bug: when a fork delayed a boundary, the SDK attested twice for it.

## An open loop needs a queue of its own

The first generator started every operation at its scheduled time, with up to 3 s of traffic (192,000 calls) in
the SDK. At 64,000 operations/s it collapsed within 5 s and never recovered. Each waiting call has a stack,
timers and a failover loop: in the profile, growing and shrinking stacks took 23% of the CPU and sleeping in the
failover loop 15%. Real clients do not share a processor, so this was an artifact of the generator.

It now keeps 100 ms of traffic in the SDK and queues the rest, with the latency still counted from the
scheduled time. Reads, writes and attestations have separate pools, and calls no longer share a cancellable
context. These changes were measured together, not alone.

| 45 s at 64,000 operations/s offered, 1,000,000 keys | Unbounded | Bounded |
| --- | --- | --- |
| Completed | 497,574 | 2,288,227 |
| Timed out | 184,360 | 0 |
| Shed | 2,198,066 | 591,773 |
| Peak memory of the generator | 9.6 GB | 4.0 GB |
| Preload, on the same code | 28 s | 38 s |

The bounded run completed 48,000 to 62,000 operations/s until the boundary, and about 21,000 while its 102,143
attestations were acknowledged in 14.9 s. So the offered load was not reached on that busy machine. Scheduling
and recording took about 5% of the generator's CPU; the rest was the SDK, mostly HTTP and TLS (35%), verification
of reads (19%) and allocation (14%).

## Smaller decisions

- **Hot keys.** At 640 writes/s on one key and a round trip of about 10 ms, one write at a time would queue
  without bound, and independent compare-and-set calls would nearly all conflict. The plan was a queue per key in
  the generator. It is in the SDK instead, where real publishers get it too: waiting writes go out together with
  consecutive versions. A burst with 720 writes/s on two keys had no conflict.
- **Arrivals** are uniform within one interval per operation instead of Poisson, so the offered count is exact.
  Timers batch the sends by about a millisecond either way.
- **Sessions start with a read.** With reads spread at random, about 6% of the 108,000 online readers would have
  nothing to attest at a boundary (calculated), which leaves little margin over 100,000.
- **The read-back does not attest.** It comes after the last verdict, and an attestation would add an epoch to
  every run. The history judges those reads directly.
- **The scenario parser** took 22 s to refuse 100,000 nested brackets, so nesting is now bounded before parsing.
