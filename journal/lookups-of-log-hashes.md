# Every lookup of a log hash has five results

## Problem

A hash is present, beyond the log, pruned, archived or corrupt. "Archived" came last, and each caller had to start the load itself. Three forgot: one [stopped the node](bug-old-checkpoint-stops-aggregators.md), one [waited for ever](bug-old-view-blocks-a-cold-start.md), and one [failed for ever](bug-archived-entries-are-unreadable.md).

| Option | Assessment |
| --- | --- |
| Correct the three callers | The next caller would forget it too. The review below found five more |
| Block in the lookup | The cores read hashes on their own goroutines, so one old view would stall every call in an outage |
| Open an archived checkpoint as a view, so that it is compared later | Anyone could delay every verdict while the buckets are down |
| The lookup starts the load, and only a fault of the disk stops a node (chosen) | A caller that repeats needs no code at all |

## Review of the callers

| Caller | Before | Now |
| --- | --- | --- |
| Replay of fetched and pushed pages | Stopped the node | Skips the source |
| Cold start | Took it for absent | Takes it for audited |
| Entries from a bucket | Never loaded | Waits for the load |
| A server's confirmation and relayed proof of an old view | "No such prefix" | Waits for the load |
| A peer's question for a prefix | Failed | Waits for the load |
| An aggregator's proof for a ledger record | Never loaded, and an earlier log had no bucket at all | Waits for the load |
| Cross-checks | One view below a new node's hashes withheld all of them, and the relayed commitment | Omits that view |
| Scan for absent values | Stopped the node if pruning overtook it | Starts again |

The last five are from reading the code. An independent, model-run test of the operator's tools found the earlier log's missing bucket at the same time, as a failure of `attestation prove` after a migration.

## The simulator

Its logs had no archived state, which is why 20,000 seeds missed all three. The workload `archive` hides every audited tile until a delayed load, forgets the loads at a restart, and in half of the seeds never loads for a server. The faulty aggregator replays the oldest checkpoints as views, cosignatures and pages.
Two mutants remove the rules of the cores, and the first three seeds catch both. The follower is not a core, so only its own test covers it.

## Review of the errors that stop a node

Besides these, a node stops for a failed write, `ErrCorrupt`, a root that a majority outvotes, and a ledger state or genesis file that over a third of the validators vouch for and that it cannot use. A listing or snapshot that fails its checks is `ErrWrongData`. No single peer can cause any of them.
One suspicion was wrong: an undecodable state at the ledger's tip does stop an aggregator, but one validator cannot make a tip.
