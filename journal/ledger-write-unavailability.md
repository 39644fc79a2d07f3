# Ledger write unavailability

**Decision.** The deadline for `unverified` counts only blocks that include fresh `overdue` reports, so no deadline passes while the ledger takes no writes.

## Problem

An epoch needs a deadline, or a silent server would postpone its verdict for ever. But an honest server is also silent while
the ledger is halted, flooded or unreachable, and an alarm raised then would be a guess.

## Options

These were compared by counterexample, not by measurement.

| Deadline measured in | Fails when |
| --- | --- |
| wall-clock time | the ledger halts: the deadline passes with no block to answer in |
| block height, as OP and Arbitrum do | blocks continue but are full or take no writes |
| blocks that hold any transaction | a flood fills them with unrelated writes |
| `overdue` reports, all counted | reports queue during an outage and land together afterwards, ahead of the server's commitment |
| **`overdue` reports, at most one per aggregator and block, each at most 4 blocks old** | chosen |

A counted report shows that this block took a registered sender's write, and the server has the same priority. D = 12 such blocks
from each of 2f + 1 aggregators make an epoch `unverified`, which is an alarm and never a conviction.

`TestDeadlineCountsOnlyBlocksThatTookReports` queues 100 blocks of reports from three aggregators and releases them: at most 4
per aggregator count. Two aggregators reporting for 30 blocks decide nothing.

## What continues during an outage

Reads, writes and acknowledgments need no block. Aggregators keep attestations on disk, and writes stay `receipted`. Posters
hold no queue of submissions: they derive what is missing from the next tip, so nothing accumulates that could overflow.

## Known limit

If the ledger takes the aggregators' writes but censors only the server's for 12 blocks, the aggregators relay the server's commitment
and post the cross-checks themselves. An alarm then also needs the server to be cut off from the aggregators, which cannot be
told apart from a server that withholds.
