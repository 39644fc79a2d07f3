# A burst of writes on slow aggregator links stopped the audit

**Found by** a model-run reproduction with three downlinks limited by `tc`, and eight clients that wrote batches of 250 under `background` for a minute. An independent, model-run test found the last cause too.

**Symptom.** At 5 Mbit/s the aggregators lagged by 56,000 entries, and the honest provider was `unverified`. At 2 Mbit/s no verdict came, even minutes after the last write.

| Cause | Fix |
| --- | --- |
| Pushes waited on the stream for over 500 ms. The leader took that for an outage, and admitted up to 5,000 writes a second | It asks a silent aggregator for its progress on another connection, and paces by the answer |
| Pages of entries came from every source on streams, where a request that has timed out still uses the link | They have their own connections, like pages of values |
| Once every source had timed out, none could cancel another's copy of a page | A source cancels those that have failed at least as often |
| A page of the ledger's blocks, up to 1 MiB from each validator, had 3 s. A node that was behind repeated it for ever | Each timeout doubles the next, up to 96 s |

In two runs each at 5 Mbit/s, the lag was about 10,000 instead of 56,000, and the `unverified` epochs were 0 and 1 instead of 1 and at least 5. At 2 Mbit/s the audit caught up 2 minutes after the last write. The fixes were not measured separately.

**Still open.** Clients without a confirmation upload their receipts, which took over 80% of the link. The replay then gets too little, and [no node can tell](bug-slow-replay-blames-provider.md) that from a provider that delays its log.
Under `require` at 2 Mbit/s, and at 20 Mbit/s, one run each had no alarm.

| Failed attempt | Result |
| --- | --- |
| Sending the probe after a failed push on another connection | The lag stayed, at 2 Mbit/s. Its answer also restarts pushes on a stream that is still full |
| Resetting a client's connection when its upload times out | The uploads' share did not change, at 2 and at 10 Mbit/s |

Withholding receipts from a lagging aggregator was rejected, because the provider can cause that lag before it cheats.

**Cost.** Aggregators that fail within 10 s of answering a progress query keep writes at `min_write_rate` for that long. A node that polls for entries does so over HTTP.

**Tests.** `TestCongestedStreamsAreNoOutage`, `TestSlowLinkDoesNotCarryAPageFromEverySourceAfterAllHaveFailed`, `TestFailingSourceCancelsNoWorkingOne`, `TestFollowerReceivesPagesThatOutlastTheCallTimeout`.
`TestSlowLinksMakeNoHonestServerUnverified` is the expected failure.
