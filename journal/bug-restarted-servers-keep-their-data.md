# Without aggregators, restarted servers gave their data to nobody

**Found by** an independent, model-run test of the operator's tools, which followed the runbook.

**Symptom.** All aggregators were lost, and the voters restarted with intact disks. `export` and `migrate --without-aggregators` failed with every flag, although three running servers held the whole directory.

**Cause.** A server answered for its log only after its first agreed tick, and [sequences none](bug-restart-after-lost-aggregators.md) until a quorum of aggregators has answered. The earlier check of this remedy had lost only two of four aggregators, and those gave the data.

| Option | Assessment |
| --- | --- |
| Sign the log once it is retired, as after a conviction | The trial precedes the retirement, and voters on a backup would sign a second log |
| Serve it under a proposal | An aggregator could replay a branch that the voters later abandon, and no command takes a listing under a proposal |
| Store each checkpoint | One more sync on the path of a call, for the few entries that no commitment covers |
| Answer under the ledger's latest commitment that the log contains (chosen) | It signs nothing, and the caller verifies everything |

**Fix.** Entries, proofs and records use that checkpoint until the replica has its own. Unproven answers, such as a key's holder, still need a current log.

**The first design was not enough.** It serves a log that has all its entries. A log older than its retention needs a listing, and an export needs the state at the saved head, which only aggregators kept. That failed even without a restart.
So a server now keeps the records and large values at the saved head too, and answers `/v1/records-at`. Neither command needs `--trust-provider` any more, unless the servers withhold that state.

**Cost.** Records leave the commit log some seconds later, so a start reads up to that many more entries, and at most 1,048,576 more. Writes that were confirmed after the last commitment are lost, as the flag says.

**Test.** `TestLongRestartedServersGiveTheirDataWithoutAggregators`. `TestLongSavedStateOutlivesTheAudit` now blocks the route, to keep testing `--trust-provider`.
