# Second review of changed tests

**Decision.** A test that is replaced must stay as strict, and a model that did not write the change checks that.

Every test that changed since the first release (`ec8cefd`) was reviewed by a model that wrote none of those changes. Four replacements were less strict, and their assertions were restored.
One of the restored tests found a data loss. **One limit stays looser: the browser bundle is [42.7 KB](typescript-bundle.md), and the requirement is 40 KB.**

## Method

The authors listed their changes. Independently, a script paired each of the release's 494 Go tests and fuzz targets, and each helper that can fail, with today's function of that name, and printed the removed
conditions: 17 tests were gone, and 57 functions had such lines. The removed assertions of the TypeScript tests came from `git diff`. The script misses a change of setup that leaves every condition in place.

## Less strict

| Change | What was lost | Now |
| --- | --- | --- |
| `TestMigrationWithLaggingMirror` became `TestMigrationFromAggregators` | `--delete-missing-values` on a cluster, and that the key does not return to its older value | `TestMigrationWithMissingValue`. **It failed:** one lost value ended the transfer from each node, so every later value counted as missing too, and the flag would have deleted those keys. A page now ends before such a value, and `migrate` continues after it |
| `TestFullViewTableRefusesAndForgetsNothing` and `TestLostLedgerViewEndsOKReports` asserted the defect, and were replaced | An overflowed view that came through the ledger; `unverified` until a late equivocation | Two new tests in `limits_test.go`, which pass |
| `TestWithheldEntriesComeFromPeerOrAreReported` asserts reports instead of verdicts | Both verdicts through the real driver | The closing `consistent` is restored. `unverified` depends on a 200 ms window, so it stays in virtual time, and in `TestSimulateScoresCombinedCheats` with processes |
| `TestSeeds` runs 200 seeds instead of 300 | 100 seeds | CI runs them |
| The bundle limit went from 40,000 to 45,000 bytes | The requirement | [Lowered to 43,000](typescript-bundle.md) |

## Accepted, although they assert less

| Change | Reason |
| --- | --- |
| The server tests' `retryTimeouts` also retries a replica that sheds requests | Replicas now shed on a slow disk, and clients fail over. One that sheds for 30 s still fails the test |
| The fork and outage tests deliver messages in order | Every assertion is kept, and the simulator forks under random delays |
| The simulator's `checkRecovery` is skipped during an overflow | The release had no overflow. G2 is still checked, and three tests of the core restart in that state |
| Its vote-order check forgets votes for future slots at a disk loss | Only the new clock-step fault produces them |
| The deployment's format test ignores new YAML fields | Every released field is still compared |
| No test that the consensus core refuses a fault outside a devnet | The core takes no faults. `TestControlRequiresDevnetAndKey` guards the control routes |
| The `drop_write` cheat needs no named key if the victim refused before it had a receipt | No write was dropped, so no key has two records. The conviction is still required |
| `FuzzServerMetrics`, the block-aligned Raft log case and the receipt request budget | The code that they tested is gone |

## As strict or stricter

| Area | Changes |
| --- | --- |
| Go SDK | The six schedule tests in virtual time, with exact times; `NotCoveredError` for nil; the hedging and balancing tests in `routing`; the mock's genesis header and verdict; the extra timer of the relayed boundary |
| Commands | Exit code 3 in `TestClientCommands`; 502 for the stale value in `TestConvictionReachesOperators`; later writes in the mirror export; the retired log in `TestKeyRotation` |
| Aggregator, directory | Forged for unrequested receipts; the bundle tree's sizes; `IsSlow` in the two lag tests, with a new test of the provider's lag; the second-last entry in `TestBootstrapFromLiveStore` |
| Server, transport | The signer, sequencer and shedding tests on the cores; `HasRecentDownload`; the stalled disk of the slow leader; eviction for refusal at `max_connections` |
| Contract, tools | Distinct views in the direct lane; `ClassQueued`; the clock tolerance between shards only; format version 3 as the later one; the cheat's epoch for epoch 0 in `TestFloodDelaysNoConviction`; a complete seed for `FuzzCheckAttestation` |
| TypeScript | `not_covered`; the new store keys; established `background` victims; `nodes.test.ts` in virtual time; the closing page's receipt |

## Changed by the reviewer

These have had no second review. Each failed in a full run.

| Test | Cause | Change |
| --- | --- | --- |
| `TestReplaceNodesUnderLoad` | The added node copied another node's admin port | It takes a free one |
| The freeze test with go-tuf | `import` refuses files of mode 0600, and the gateway no longer serves a frozen read | The files have go-tuf's mode, 0644. The frozen timestamp must get 502, and the conviction must still name it |
| `TestFollowerReplaysLogDuringAppends` | A leader whose writes lag refuses pages with values | On that refusal alone, the read replica must answer |
| `TestAttestationIsProvableAfterClusterRestart` | A duplicate now gets a request for receipts while its view is not replayed | It must get one exactly if the view is unmatched |
| `TestScoreAcceptsOnlyTheCheatsOwnOutcome` | The injector now calls its load generator, which was nil | It has one |
| `TestLedgerAndNetworkFaults` | Aggregators do not call `/v1/entries` while the leader pushes, so nothing was blocked | The test makes those calls |
| `TestMigrationFromAggregators` | A write is no *later* write once a verdict covers it, which a slow run allows | It must be listed unless its index is below `audited_size` |

`TestEveryProcessNamesAGenesisMismatch` failed through the product: an aggregator exited 1 instead of 2 if its ledger follower found the mismatch first.

## Failures that changed no test

| Test | Finding |
| --- | --- |
| Three server tests with values of 0.5 to 16 MB, with the race detector | Writes timed out. I first blamed the machine's load, but it recurred. Two thirds of the profile was the detector's runtime, mostly in the kernel. With `GORACE=clear_shadow_mmap_threshold=1000000000`, `TestLargeConditionalAndMultiKeyReads` took 3.7 and 4.0 s instead of 16 and 23 s, so CI sets it |
| TypeScript, "concurrent views are all linked by the next request" | Once, at a load average of 170 to 420 on 32 cores, one of 100 reads timed out in its view query. The guess that queries go out one per 100 ms was wrong: with the leader's `/v1/cosign` blocked, 100 reads took 1.0 and 1.3 s, nearly all of it the client's CPU. So lack of CPU is likely, but not shown |

## The README's commands on 2 cores

Three 2-core VMs each ran a fresh, vendored copy twice. The second VM also ran two busy loops. The first build took 85 to 165 s.

| Commit | `demo`, s | `go test ./...`, s | Failed tests |
| --- | --- | --- | --- |
| Before the changes above | 30, 32, 28 | 582, 766, 517 | Two of those above on each VM. Once the slow leader's test, before its disk stalled |
| `fdb27ba` | 29, 31, 29 | 585, 699, 503 | `TestAttestationIsProvableAfterClusterRestart` on the third. The runs were not repeated after its change |

## Review of the last changes

A further reading found the changes to the admin port, TUF freeze, follower replay, score and ledger fault tests as strict as before, and the exception in the vote-order check justified.
The test of a duplicate attestation accepted `conflicting` for an honest view, and no longer does. Three remained weaker: the simulator's recovery check skips a start with overflowed views,
the migration test takes the audited size from `migrate` itself, and CI's 300 seeds are shared by four workloads.
The recovery check now reads the overflowed views from the disk, and the migration test takes the size from the ledger's verdicts.
