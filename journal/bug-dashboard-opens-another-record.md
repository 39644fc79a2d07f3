# Bug: the dashboard opened another record than the one that was asked for

Found by an independent, model-run test in a browser.

| Action | Was | Cause and fix |
| --- | --- | --- |
| Search for `epoch-32` after a migration | The successor's `consistent` verdict, in place of the first log's `convicted` one | Every search without a suffix meant the latest log, but the first log's IDs have none. An exact ID now wins, and a bare number still means the latest log |
| An ID with the first log's suffix | Not found | The ledger's labels lack it. `Reader.Find` removes it, for the commands too |
| Open a link on a phone | No scrolling | The record arrived before the first snapshot, while the page was hidden. It now waits for both, and takes the focus, so Download is the next Tab |
| Download while disconnected | An error page replaced the dashboard | The links lacked `download` |
| Search for `..` | A JSON error | The browser resolved it as a path |

Tests: the last two in `dashboard.test.ts`, and `TestFindRefusesTheProofOfAnotherRecord`.
