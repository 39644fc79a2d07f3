# The final check of the fixes after the fourth release

Models that had written none of the code made the records and followed the manual. [The runs at Woodvale's size](time-budget-final.md) and [the cost of the fixes](cost-of-the-fixes-after-0.4.md#the-final-series) have their own entries.

| Check | Commit | Result |
| --- | --- | --- |
| Five records of both SDKs under faults, a lying node, pruning, buckets and a migration, with a checker of their own: 427,702 calls, 37% of them deletions | `8076f01a` | No lost write or stale confirmed read. All 14 planted violations were found. It found [false pruning](bug-false-pruning-ends-a-deletion.md) |
| The same, repeated: 130,624 calls | `5c79efe1` | No violation, and 14 `consistent` epochs. 20 of 15,597 deleted records stayed confirmed for over 15 s, all in listed cases: 14 with a retention of seconds, 3 with a call shorter than the forcing, and 3 during a retirement |
| The same again: 159,306 calls | `62351285` | **The checker exits 1,** for 3 of 20,347 deleted records that stayed confirmed without a cause that it knows; 11 more stayed in listed cases. Each of the three calls timed out within 0.5 s, behind its client's pending put for a version that another client had taken, and ended `failed`. That is the manual's case of another client's write before the forcing. No other check fails |
| The overload scripts of convictions and of a crowd, once each on 10 cores | `62351285` | **The slowest of 21 convictions takes 12.1 s,** with and without a withholding, against 10. The crowd keeps 91% of its goodput, and passes |
| The 88 scripts of the bugs that the round started with, without the six of overload | `5c79efe1` | All pass. Those of five bugs were adapted: to pipelined connections, a bucket that deletes, the maximum lag, the least deadline and a corrected changelog |
| 28 earlier checks and 122 earlier reproductions | `1a0adff5`, `109e42ed` | 137 pass, 18 of them only adapted or on a later run with less load. Seven no longer reach their trigger or hang in their tracer, and five gave no result. One record had a verdict after 2.09 epochs during a restore, which was not traced |
| 20,000 new seeds of the default workloads | `92a23a52`'s cores | Two fail: [an understated lag](bug-status-lag-after-a-clock-step.md#the-signer-answered-before-the-core-saw-the-step), fixed afterwards, and [a backup with an uncommitted batch](restore-limits.md#open-the-voters-cannot-go-back-or-skip-ahead), which is open |
| 7,500 new seeds of the workload `deletions`, 2,500 of them on the final outbox | | All pass |
| The data of all four releases, and the upgrade of a loaded cluster of the fourth with its clients running | `8076f01a` | No confirmed write is lost. A second webhook receiver [lost its cursor](bug-watch-skips-after-a-new-url.md) |
| The README's two commands in a fresh clone on 2 cores, with the modules already downloaded | `5c79efe1` | Pass in 8.6 minutes |

**Not checked independently:** some limits of size and time; phones, Windows, systemd and AWS; a browser in a withholding at full size; 252,000 clients with a history; and the runbook's remedies for disks of two clusters and for corrupt log hashes.

**One lead has no control.** While the test machine's only disk stalled for three minutes, an honest provider's epoch became `unverified` with `write_withheld`, and later recovered. That stalled every server at once, which G3 counts as an outage of the whole provider.
