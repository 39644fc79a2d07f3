# Aggregator bounds under an adaptive provider

**Decision.** No bound of the aggregator drops or refuses a server-signed view. Views and accepted receipts that do not fit in memory overflow to disk. Receipts are requested for every
unmatched view and compared on arrival. All deferrals of an epoch's `overdue` reports end 4 epochs after its close, or [after 8 blocks](mock-provider.md#the-deferral) while it has a view beyond the log. `audit.Limits` holds every bound, so that tests and the simulator shrink them.

## Problem

The provider can use every public route and sign any number of checkpoints. On ec8cefd it filled the view table and had its victim refused, used up the requests for receipts,
and deferred `overdue` for ever. Reading the other bounds with the same adversary in mind found more:

| Bound | What the provider could do |
| --- | --- |
| The grace for a later view restarted whenever the smallest such view changed | Resolve one small view in each block, so that the aggregators stayed split between `ok` and `overdue` |
| The lag counter restarted when nothing was omitted for one block | Earn another 4 epochs within one epoch |
| An upload was a duplicate if its attestation hash, largest size and count were equal | Upload harmless receipts under the victim's hash first |
| Receipts beyond the log were examined three times and never again, and evicted when memory was full | Release the revocation after the last examination |
| A full evidence table dropped the evidence but marked its views as done | Convict itself 256 times, so that no conviction named the victim's key |
| All background calls shared 1,024 slots | Stall calls, together with one faulty peer, until reports were no longer submitted |
| No probe was sent while the replay lagged, and the probed key was the first of a page | Cause lag, or refuse those keys |

## Options for views

These were compared on paper; only the last was built.

| Option | Result |
| --- | --- |
| Refuse, and never report `ok` again | Needs an operator. An anonymous client with old checkpoints could do that to an honest provider |
| Keep a multiset hash of the dropped views | It needs their sizes, and a mismatch prevents `ok` but is no evidence |
| Merge views by the server's proofs | The adversary declines to give them |
| No bound in memory | The provider can exhaust the memory of every aggregator |
| Overflow to disk, one segment for each epoch | Chosen. A provider could already fill the disk with log entries. Memory holds only each segment's largest view, which is all that bundles and `overdue` need |

A summary for a recovering peer cannot carry the overflow. Marking it incomplete would keep a restarted node from even reporting `overdue`, so that no verdict came at all.
The summary therefore names its first overflowed epoch, and only the peer's `ok` waits.

## Options for receipts

Any budget for *requests* can be used up, because the provider can make any number of receipts that look like the victim's until they are compared. Any eviction order can be
gamed for the same reason. Storing every upload was rejected by arithmetic: 60,000 receipts of about 1.5 KB a second would go to the disk of a node that already lags.
So the comparison comes first, a budget applies only to receipts that contradict nothing yet, its refusal is explicit, and an accepted receipt is never evicted.

One case remains `unverified`: the provider withholds the contradicting write from the aggregators, keeps that budget empty until the victim has left, and answers no probe.
Its padded view then suspends cosigning for good.

## Deferrals

An unbounded deferral for entries that f+1 aggregators hold was considered, because the server is not at fault there. A provider that writes at the speed of the fastest
aggregator would then delay verdicts without limit. The one exception is the node's own downtime, which the provider cannot cause.

A first version gave each epoch its own 4 epochs. An endless log then had 3 verdicts by epoch 6 instead of 6. Now the following epochs get no deferral while an expired omission lasts.

The simulator then found an honest provider `unverified`. One epoch waited for a third `ok` beyond its bound. After each ledger outage the healthy aggregators reported a later
epoch's view before its commitment was included, and those reports added up to the deadline. Now a later view whose commitment the node holds is an omission only after
D blocks that took other writes of the log, and each omission after the node's `ok` has its own grace.

## The reproductions

The three reproductions ran against real validators, aggregators and the SDK, with the mock provider extended to serve values and the confirmed route.

| Case | Result |
| --- | --- |
| 65,552 withheld views, then a conflicting one (probes fixed to another key, since a probe otherwise took the stale answer) | Acknowledged by 3 aggregators; convicted in the next block |
| A branch of size 2^40, with lag and refused probes | Convicted by `stale_read` at height 7 |
| Commitments of epoch 0 in every block, without the victim | 11 verdicts in 11 epochs, no `overdue` report. This includes the contract's new rules |
