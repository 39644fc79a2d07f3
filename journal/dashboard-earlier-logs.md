# The dashboard finds the records of earlier logs

**Problem.** The search appended the latest log's suffix to every query. After a migration it denied the conviction that had caused it, and nothing linked to that record.

| Option | Result |
| --- | --- |
| Also try the ID without a suffix | Misses the middle log after two migrations |
| List the logs of the contract's state | The state keeps only the latest logs, and not their first epochs |
| Summarize each log from the verified records | Chosen: a range of epochs and a count of convictions for each log |

The cost is one pass over the ledger's records for each start of the dashboard, and only after a migration. It was not measured on a long history. The page says that the list is incomplete until the pass ends.

Four displays claimed more than they knew:

| Display | Cause | Now |
| --- | --- | --- |
| Share of confirmed operations | Servers counted separate requests for a confirmation, which the dashboard sends every second | They count only reads and writes |
| 0 ledger writes/s | The counter stands still while the validators are unreachable | "unknown" |
| A new log's outage had the ledger's age | An absent commitment had height 0 | "no commitment yet" |
| "nobody delays it" above unreachable aggregators | It was said of every open epoch | Omitted |
