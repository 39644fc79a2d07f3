# One deadline for an omission

**Problem.** A server signed before any aggregator had the entries, so an aggregator could not tell its own slow link from a withheld log. It deferred `overdue` for lag, slow replay, pauses and full disks. The provider could cause each of these, and [slow links](bug-slow-aggregator-links.md) still made an honest one `unverified`.

**Decision.** An honest server now signs only what f + 1 honest members hold. An omission is reported after 4 blocks, and the node's speed is no input of the core.

| Deferral | Result | Reason |
| --- | --- | --- |
| Lag, slow replay, overrun, process pauses, full disk | Deleted | The members that lag are no quorum |
| The node's own downtime | Kept, for `log_withheld` only | The provider cannot cause it |
| f + 1 members have reported `held` | No omission any more, in any group | An honest member serves those entries, and convicts a view that conflicts with them |
| The node relays a proof | Kept, for `deadline_blocks` blocks with writes of the log | Reports after each ledger outage would add up |

**Rejected.** Excusing every size that f + 1 members have *cosigned*. Their branch may have only proposals, so a view that conflicts with it gives no evidence, and nobody would report it. A `held` report names a commitment.

**Wrong guesses.**

- Counting only blocks with writes seemed to bound the relay. If the ledger omits every commitment, the log has about one such block per epoch, and `TestRelayingAndLagShareOneDeferralBound` failed. The bound of 4 epochs stays.
- A view below a node's hashes had relied on the general deferral. Without it, `TestViewBelowSnapshotIsNotOverdue` made an honest log `unverified`. It now has its own 4 epochs.
- Reporting the epochs up to the *first* one with a missing view seemed enough. After a long outage of the ledger that is the first undecided epoch, so each later one took its own grace period and deadline, about 7 blocks in the simulator. Now the reports reach the last such epoch (`TestBacklogWithAMissingViewSharesOneDeadline`).

**Result.** A cheated epoch with two forks is final within 2 epochs in `TestVerdictIsFinalWithinTwoEpochs`; it took 62.5 s before. With all disks full it had no verdict, and now has one within 3 epochs, because those members keep the window open for the clients that they refuse.
