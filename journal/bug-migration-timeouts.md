# `migrate` called saved values missing when servers were slow or silent

**Found by** an independent, model-run test of the data tools.

**Symptom.** With paused servers, or on a link of 400 KB/s, the command said that no node had values that all aggregators held. `--delete-missing-values` then deleted 50 of 50 saved keys.

**Cause.** The catch-up ended when every source's latest request had failed, for whatever reason, and its seven parallel requests for one page timed out together on a slow link. The fallback asked only `/v1/entries`, for a minute a node, although an aggregator keeps older values with its records.

**Fix.** A migration downloads from one node at a time, under a minimum throughput that falls only when every node misses it. It asks for missing values on `/v1/records` too, and stores each. A value is missing only when 2f+1 aggregators have answered so; a timeout, 429 or 503 is no answer.

**Rejected on paper.** Requiring an answer from every node lets the provider block a migration. Longer timeouts for the parallel requests divide a slow link by seven.

**Cost.** Three silent servers delay a report of missing values by 123 s, the sum of their timeouts. A provider that alone has a value can send it at 16 KiB/s and so prolong the outage.

**Tests.** `TestValueIsDeletedOnlyAfterAQuorumLacksIt`, `TestFailoverFinishesOnSlowLinkAndLeavesSlowSource`, `TestLongMigrationWithSilentServers`.

## The first fix was incomplete

An independent, model-run test of it deleted one blob on every server, while the aggregators could provide no values. `--delete-missing-values` then also deleted every later key in hash order. A server answers 503 for a page that starts at a lost value, and the command left it there, as if it were down.

After a 503, the command now requests the empty end of the listing. If the node answers that, it goes on with the next value. The 503 still does not count as an answer that the value is missing. `TestUnavailableValueDoesNotHideLaterValues` shows it.
