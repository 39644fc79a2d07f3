# Old reproductions, the upgrade and the test suite before release 0.4

An independent, model-run check. It found no lost write and no wrong answer. The machine was shared, mostly at a load average of 100 to 200 on 32 cores, so the times are not benchmarks.

## The reproductions of earlier bugs

There are 153 cases, which are kept outside the repository: 121 for the bugs of the second release, 31 for those of the third, and one check of the order of syncs. Each ran in a network namespace of its own against `cb158694`. The 58 shortest passed again on `d900d97c`.

| Result | Cases | Details |
| --- | --- | --- |
| Passed unchanged | 122 | The set-up of two failed once. A million entries did not load in 10 minutes on shared cores, and passed on free ones. `strace` did not exit after injecting a failed MANIFEST sync, so that run shows nothing; 5 further runs passed |
| Passed after an adaptation | 27 | 14 needed only moved packages, and 6 a new path or message. Three mixed two releases. Four needed another trigger or the end of their fault; the exchange of groups without a provider first timed out twice on shared cores |
| Obsolete | 4 | See below |
| Failed | 0 | |

| Obsolete trigger | What covers the user's action |
| --- | --- |
| Two scripts correct a list of aggregators that failed after it was scheduled | `TestLongListThatNeverStartsStopsNothing`. A new script also restarted 2 and 4 scheduled members on empty disks: `configure --wait handover` waited for them, and every epoch was `consistent` |
| A promoted group saves a write whose value no aggregator has; such a write now gets no receipt | `TestPromotedGroupSavesOnlyWhatItReportsWithValues`, `TestPromotedGroupCopiesTheValuesFromTheDemotedOne` |
| A provider splits the last heads through the old cosigning route | `TestConfirmedWriteWinsAlthoughEveryLastHeadDiffers` |

## The upgrade of a loaded cluster

`34a6334` created a cluster of 7 validators, 3 servers, 4 aggregators and an edge, with default settings. Its load generator offered 550 operations/s, beside its Go SDK, its TypeScript SDK and its mirror. The changelog's steps followed, and the new clients continued on the old state directories, under load during `tallyrod upgrade`.
A checker of its own compared every recorded read with the writes, and every key's last write with exports of the log and of the mirror.

On `cb158694`, `dfe3df36` and `d900d97c`, no write was lost, no read was wrong, and every epoch was `consistent`. Earlier verdicts were unchanged, and an exported one still verified. The common restart took 2 to 4 s.
In the first two runs all 82,500 generated operations completed, and one put of the TypeScript SDK had an unknown outcome. In the third, 19,000 operations of the old load generator had unknown outcomes, and the SDKs completed no call for 14 and 16 s, mostly because the aggregators did not cosign in time.
That is not traced. At about that time a test package that normally takes 1 s took 64 s on the same disk. In another run of `d900d97c`, all 55,000 operations of that phase completed.

The stored data of all three releases opens. One run of `TestDataOfTheThirdReleaseOpens` failed while other programs saturated the disk, and its output was not kept.

## The time of `go test ./...`

On 2 cores it took 15 min 7 s and 1,406 s of CPU time, so removing sleeps alone could not reach 6 minutes.

| Package | Before | After | Change |
| --- | --- | --- | --- |
| `cmd/tallyrod` | 537 s | 91 s | 48 tests became long tests |
| `client` | 335 s | 57 s, on 5 cores | 8 tests at a time gave 167 s, parallel parents of table tests 91 s, and 16 at a time the rest |
| `deterministic` | 183 s | 35 s | 30 seeds instead of 200, and long scenarios |
| `server` | 182 s | 83 s | 21 long tests |
| `aggregator` | 123 s | 30 s | 9 long tests |

CI sets `TALLYROD_LONG_TESTS` in every job, so it runs the same tests and seeds as before. No assertion, limit or workload changed.

**Not done: `testing/synctest` for `client`.** From reading: the transport and the read path keep timers and channels in global pools, which must not cross a bubble, and the mock cluster listens on real sockets. The package uses 26 s of CPU time, so running more tests at once gives most of the gain.

| In a fresh clone of `62cab678`, on 2 cores | Time | Result |
| --- | --- | --- |
| `go run ./cmd/tallyrod demo`, with an empty build cache | 2 min 28 s | Passed |
| `go test ./...` after it, which compiles the tests | 7 min 26 s | Passed, but over the target of 6 minutes |
| `go test -count=1 ./...` after that | 5 min 22 s | `TestPruneOfAQuietLogRemovesADeletedValueFromDisk` failed |

That test counted the files before Pebble had deleted its obsolete tables, and failed 25 of 300 runs. It now waits for the same condition.
An earlier attempt ran while the disk was saturated, with 170 blocked processes and 51% I/O wait. At least six tests of three packages failed, so the suite needs a responsive disk. Ten consecutive runs were not made.

## Failures on starved cores

**An `unverified` verdict comes late.** The scenario of `TestLongSavedWritesOutliveAHiddenRollbackWithoutReceipts` failed 8 of 24 runs on one or two cores shared with other clusters: 6 with a verdict 0.5 to 11 s late, and 2 with timed-out calls.
The first guess was a wrong deferral, because the first `overdue` report came at block 119 or 123 instead of 81. Traces showed that the aggregators handled one tip in up to 30 blocks, so their bundles closed the epoch late. Their reports were then up to 13 blocks old, and the contract counts one only within 4.
That rule keeps a slow ledger from accusing a provider, and the delay is a known issue. The same rule probably explains a mock provider's test that got no verdict in 4 minutes: its cluster needs 0.7 cores for blocks of 60 ms. Those clusters are now long tests.

**`TestSimulateScoresCombinedCheats/convicted`** passed 28 of 28 runs beside one other cluster, and failed 8 of 21 with three clusters on one core. It has two causes:

- A publisher loses a version to a cheat's helper client after the conviction. Nobody confirms a convicted log, so the call can [resolve that](bug-unconfirmed-conflict.md) only with a saved read, within its 10 s. Otherwise the write stays `pending`, and its client attests in every epoch until the drain times out. The unknown outcome is the right answer.
- The lying aggregator gets no `ok` or `overdue` report accepted. From reading: it sends them only between the end of the window and the verdict, which on a convicted log are a few blocks apart.

Both tests are unchanged, and need about one free core.
