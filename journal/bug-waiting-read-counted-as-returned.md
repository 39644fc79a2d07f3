# Bug: a read that waited for its report counted as returned

Found in the counts of a full-size withholding: 14,000 boundary queries a second reached the members, as many as their handshakes, although a session under `require` should make none while its report is open. They appeared only when reports took over 2 s.

**Cause.** The session core took a session for protected if every logged operation was confirmed. The Go SDK logs an operation when its response is valid, before the call has an outcome, so no session with an open report was protected. The core's test harness logs after the outcome, and passed.

**Fix.** The core records whether a call has succeeded without a confirmation. `TestLoggedReadThatWaitsForItsReportNeedsNoBoundary` logs as the SDK does.

A report's request also ended after 10 s, while its dial may take 15. The member then completed a handshake for nobody. It now lasts as long as the dial.

**Not chosen: newest first once the queue stands.** On slow machines the earlier order had convicted more victims than the new one, so the model of `report-congestion.md` tried a switch at a wait of 6 s. With 8,000 handshakes a second, 82% of the reports from second 10 to 18 then took under 3 s, against none. But 11% took over 10 s, against none, the sessions made 28% more dials, and the queue had not drained by second 20.
