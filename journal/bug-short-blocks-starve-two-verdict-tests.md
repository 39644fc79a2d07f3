# Two tests needed an `unverified` verdict with blocks of 60 ms

**Found by** repeating the packages of CI on busy cores, after a test that fails only now and then had failed a run.

**Symptom.** Under the race detector, `TestWriteWithAWithheldValueIsNotSaved` and `TestCheatWithoutEvidenceIsUnverifiedInTime/none` each got no verdict within 4 minutes in 1 of 3 runs. The first had also [failed in CI](ci-duration.md).

**Cause.** Without `-full`, the mock provider's ledger has blocks of 60 ms. An overdue report counts only within 4 blocks, [which is a known limit](bug-distant-validators-delay-a-verdict.md), so these tests demanded a lag under 240 ms of every aggregator. The default is 2 s.

**Fix.** Both use the default block interval, as `TestLongWithheldEntriesMakeTheEpochUnverified` does. Their assertions and timeouts are unchanged. Each takes 55 s instead of 7.

| Test and condition | Blocks of 60 ms | Default blocks |
| --- | --- | --- |
| The withheld value, with every sync taking 20 ms | Verdict after 172 blocks | After 104 |
| The same with 60 ms | None within 100 s | After 107 |
| The cheat, beside the other test on one core, under the race detector | None within 110 s | After 106, in 2 of 2 runs |
| The withheld value in those runs, whose disk was measured at 130 to 560 ms a sync shortly afterwards | None within 110 s | None within 170 s, in 2 of 2 runs |

## Still open: a withheld value and a very slow disk

The last row is a defect of the aggregator. A dump of its goroutines showed this cycle:

1. While a value is withheld, every new view is beyond the available size, and is probed. Each probe adds a tick, so the replay syncs without a pause.
2. The store's readers wait for the running sync.
3. Steps of the core read the store with the aggregator's mutex held (`GetActiveLog`, `observeState`), so about one step ends per sync.
4. The ledger's update waited among about 30 steps, so its overdue report was probably too old to count.

`TestReadsOfTheCoreDoNotWaitForASyncOfTheReplay` is the expected failure. It blocks a sync of the replay, which holds the store's `stateMutex`, and neither read returns.

### An attempt that was not kept

Ticks change nothing that `stateMutex` guards. The attempt released it in `appender.commit` during the sync of a batch without a write, and published the new size after locking it again. Both reads of that test then returned.

The table has one figure for each run of `TestWriteWithAWithheldValueIsNotSaved`, with a delay added to every sync of every node. Three or four runs shared two cores, without the race detector. Two epochs are 120 blocks.

| Variant | 130 ms | 300 ms |
| --- | --- | --- |
| Unchanged | Verdict after 195 and 178 blocks | None within 150 s |
| The mutex is released if no write was staged | After 244 | None within 150 s |
| It is released if no write is committed | After 110 | None within 150 s |

The first variant missed the pages whose write is staged and then truncated, as one with a withheld value is.

**The reads are only one cause.** At 300 ms with the second variant, 336 steps waited for the mutexes of three aggregators. Each holder was a step of `AddCommitment` in a sync of the core's own database (`applyCoreWrites`), as in the unchanged build's dump. That step adopts the commitment's view, and a new view is stored with a sync.

The change was dropped, because it gives no verdict at 300 ms, does not help a batch with a write, and alters the locking of every role's store on the evidence of one run. A fix also needs steps that share a sync, or a bound on the probes and commitment requests that wait for a step. Neither was tried.

## Other runs

A build whose system calls stall at random exposes an assertion that depends on which node is first. It delayed 4% of the syncs, 5% of the dials and 0.15% of the reads and writes, by up to 50 to 300 ms.
With it, `internal/server`, `internal/aggregator`, `client`, `cmd/tallyrod`, the other packages with real time and the TypeScript tests had no failure while the disk was fast.
With syncs of several hundred milliseconds, the tests that import thousands of keys fail at the import.
