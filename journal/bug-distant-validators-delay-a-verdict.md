# Bug: distant validators delayed an `unverified` verdict, or prevented it

**Found by** a model-run trace of `TestWriteWithAWithheldValueIsNotSaved`, whose verdict once never came in CI.

**Symptom.** With four or six copies of that test on one core, every run timed out. The ledger went on, but the honest members' counts of overdue reports stayed at 1 to 10 of 12.

**Cause.** An aggregator makes one report for each tip that it sees, and the contract counts it only within 4 blocks. The follower fetched the final block and then the tip, and chose both from reports that could precede the previous update. Starvation only made those round trips long: the test has blocks of 60 ms. With the default 500 ms and a delay on each call to a validator, the same test missed G2's deadline of 120 blocks.

**Fix.** The two fetches overlap, and the follower first takes every waiting report.

All followers of this table watched one ledger together for 35 s, and fetched the state of every tip.

| Round trip | Tips seen, before | After | Median age of a tip, before | After |
| --- | --- | --- | --- | --- |
| 100 ms | all | all | 0.26 s | 0.16 s |
| 200 ms | all | all | 0.51 s | 0.31 s |
| 300 ms | 57 of 69 | all | 1.11 s | 0.46 s |
| 400 ms | 42 of 66 | all | 1.65 s | 0.61 s |
| 500 ms | 34 of 66 | all | 2.14 s | 1.15 s |

| Round trip | Block of the final verdict, before | After |
| --- | --- | --- |
| 300 ms | 125, 128 | 108, 112 |
| 500 ms | 159, 175 | 126, 128 |

The machine was busy. At load averages above 400 both versions were late even without a delay, and the old one gave no verdict within 100 s in 3 of 4 runs at 400 and 500 ms.

**Tried first.** Taking the reports again between the two fetches. That makes the tip younger, but an update still takes two round trips, so tips are skipped from 250 ms.

**Still open.** From about 500 ms the verdict is late, and members whose reports always take over 4 blocks give none. A longer tolerance is a change of the contract, and would let reports from an outage of the ledger count after it (G6).

**Cost.** None. **Test.** `TestFetchOfTheTipDoesNotWaitForThatOfTheFinalBlock`.
