# Bug: a report that preceded its entries cost several times as much

Found in a profile of the aggregators during a withholding.

A provider that withholds confirmations also stops streaming its entries, so the members fetch them, and nearly every report arrives first. Its view was then unknown. The member decoded and verified its receipts and compared them with its state, only to match the view 50 ms later.
If the peers' cosignatures were late too, each report went to all three peers, which did the same.

**Fix.** A report waits for its view while the log has grown in the last 750 ms. It is not adopted meanwhile, so the first evidence still names the key. Reports of one matched view share one forwarding, since the peers' `matched` covers no receipts.

| 3,400 sessions, four aggregators on one core of a busy machine, one run each | Before | After |
| --- | --- | --- |
| Share of the members' CPU in `handleReport` | 15.9% | 5.9% |
| Reports at the members in the second to fourth second, forwarded ones included | 1,860 a second | 1,282 |

It did not shorten the convictions of that run by itself, which other dials dominated. The cost is up to 750 ms for a victim whose view is beyond a growing log. A withheld log does not grow, and adds nothing.
A report with over 8 receipts is not held, because a read of 1,024 keys has 16 that follow one another. The first version also held a view that no replay could reach. At full size, cheats on a padded branch then took 7.6 to 8.0 s, against 6.8 to 7.5 s for the others.

Tests: `TestReportJustBeforeItsEntriesNeedsNoExamination`, `TestReportsOfOneMatchedViewShareTheirForwarding`.
