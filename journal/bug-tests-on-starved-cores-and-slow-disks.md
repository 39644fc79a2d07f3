# Tests that fail on starved cores or a slow disk

**Found by** the checks in [checks-before-0.4.md](checks-before-0.4.md).

**Method.** Several copies of a test shared one core. A slow disk was `strace -f --seccomp-bpf -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=300000`, which delays only the test's own syncs. The machine was busy too.

## Causes that are fixed

| Test | Cause | Fix |
| --- | --- | --- |
| `TestDataOfTheThirdReleaseOpens`, 2 of 2 runs with syncs of 300 ms | The test's `devnet` was started like any command, and so was killed after the 2 minutes of `commandTimeout`. Every test with `startDevnet` had that limit on its whole duration | The timeout bounds the devnet's start and stop, and each command as before |
| The same, at its last step | It ran a `put` as soon as it had started the successor's processes. With those syncs a server takes 11 s to listen | It reads a migrated record first. That was run only on a normal disk |
| `TestSimulateScoresCombinedCheats/convicted` | A write that stayed pending kept the drain from ending | [The drain](bug-drain-never-ends-on-a-convicted-log.md) |
| The same | On a convicted log, the block that closes an epoch decides it. The lying aggregator began its reports one block before the window's end, after its bundles, and so was often too late. This is from reading | On a convicted log it sends each kind at every height until a validator accepts one |

The first looked like a crash, since the last error was "connection refused" from a server. No node had logged an error, and an aggregator's log ended 120 s after its start. The output of the original failure is lost, so its cause may have been another.

## Tests that need more CPU or faster syncs

No wrong answer or lost write was seen in any of these. Their limits are unchanged.

| Test | Condition | What happens |
| --- | --- | --- |
| The scenario of `TestLongSavedWritesOutliveAHiddenRollbackWithoutReceipts` | Copies on one core: 0 of 1, 1 of 2 and 3 of 3 failed | Its load takes 5.7 s of CPU time in 6 s. With half a core, calls queue beyond their 10 s, and `completion` fails. The late verdict did not recur. In a traced aggregator no ledger update took over about 1 s |
| `TestMigrationAddsAPolicyThatTheProviderNeverStored` | 1 of 4 copies on one core | A run takes 60 s of CPU time in 4 minutes. The leader's commits took 1.4 s, against an election timeout of 300 ms, so followers gave it up again and again, and a `put` timed out |
| `TestLoadAndCheck` | Once, beside another cluster on two cores | Calls took 5 s, and one write ended in a conflict, which the test forbids. Probably a forced deletion of its own client ended it |
| `TestDemoConvictsAndItsFilesVerifyOffline`, `TestChangesAreNotDelayedByShortPagesOfTheProvider` | Every tenth sync of a thread takes 1.5 s | The demo completes 901 of 1,540 operations, and the other does not save its 5,120 writes in 2 minutes |
| `TestOldDiskCatchesUpWithoutALostObject`, `TestLargeConditionalAndMultiKeyReads` | The same | They call one replica directly. It answers that it is catching up, or leaves requests to the others, and the test does not retry. An SDK would ask another replica |

With those stalls, all 52 short tests of `internal/aggregator` passed. Only 24 tests each of `cmd/tallyrod` and `internal/server` ended within the time allowed, so the list is incomplete. [The pruning test](bug-pruning-test-on-starved-cores.md) was not examined again.

## After the connection fixes

Copies shared one or two busy cores, or a script stopped the test's process for up to 600 ms at a time.

| Test | Cause | Change |
| --- | --- | --- |
| `TestWriteWithAWithheldValueIsNotSaved`, 10 of 10 runs with a quarter of a core or less | The overdue reports were too old | [The ledger's follower](bug-distant-validators-delay-a-verdict.md). With its blocks of 60 ms the test still needs about half a core, so CI no longer starts it beside every other package |
| `TestReadsPauseUntilTheReportIsAcknowledged`, 2 of 30 runs with stops | The test counted the pause's 1 s from the call, and the SDK counts it from the report | It counts from the report, and 0 of 60 failed. On an idle machine its times are the same |
| `TestUnchangedWritesAreLimitedWhileAggregatorDisksAreLow`, 4 of 4 cases | Its writes did not go through `retryTimeouts` | They do |
| `TestProofsOfLargeBatchesMatchTheirState`, 1 of 2 | Its readers accepted 503, but not the 429 that has replaced it in a stall | Without `-strict` they accept both |
| `TestReplacingEveryVoterWaitsForTheHistory` | Not reproduced in 11 runs under the race detector. It had failed by the timeout of a hold for cosignatures, in a run in which a second test got a 503. On busy cores that process stood still for up to 6 s, so this was probably such a stall | Without `-strict`, `retryTimeouts` repeats that timeout and its 429, as it does the commit's timeout |
| `TestPowerLossUnderLoad`, `TestLeaderLossUnderLoad`, 1 of 2 each with 16 clusters on two cores | 200 operations took over 30 s, in the second test before any fault | None |
| `TestConcurrentPutsGetDistinctVersions`, 18 of 30 when its process ran 6% of the time, and 0 of 30 with six copies on a core | 120 puts of one key took over 10 s | None |
| `TestHistoryThatNoReplicaHasBlocksNothing`, 1 of 3 | A wiped replica did not serve within 30 s, during stalls of the process. Its reason was not recorded | The harness now logs that status |
| `TestUnlinkedSnapshotNeedsASecondReplica`, `TestFailedFetchOfAValueStartsNoSnapshot` | Not reproduced in 3 runs each | None |
| `TestLargeConditionalAndMultiKeyReads` | See the previous table | It repeats a late round's refusal, as the other tests do |
| `TestLedgerAndNetworkFaults`, `TestWritesThatAProxyHoldsUp` and `TestMirrorAnswersBeyondTheRetentionAndAMigration`, in one run under the race detector at a load average of 280 | The flood sent 123 writes and filled no block. A deletion got version 293,363, as a forced one does. The third had run for 4 minutes when the run's timeout ended it | None |
| `TestClientCommands`, 1 of 2 under the race detector | The first deletion of a key that never existed got version 2. Probably the lookup of an earlier `delete` took over 2 s, after which that command writes a tombstone by design | None |

Afterwards `go test ./...` passed in 8 minutes on two cores that other work shared, and all tests of `internal/server` passed with a stop of up to 800 ms every few seconds. Each ran once.

**Cost.** None.
