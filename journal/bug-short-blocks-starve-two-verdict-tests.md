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

No fix was tried. The first candidates are to publish the active log with the store's status, and to read a probe's state outside the mutex.

## Other runs

A build whose system calls stall at random exposes an assertion that depends on which node is first. It delayed 4% of the syncs, 5% of the dials and 0.15% of the reads and writes, by up to 50 to 300 ms.
With it, `internal/server`, `internal/aggregator`, `client`, `cmd/tallyrod`, the other packages with real time and the TypeScript tests had no failure while the disk was fast.
With syncs of several hundred milliseconds, the tests that import thousands of keys fail at the import.
