# Slow aggregator links made an honest provider unverified

**Found by** the project's own records, and reproduced by an independent, model-run test.

**Symptom.** One 16 MiB value on 20 Mbit/s links, or a backlog of over 4 epochs, gave `unverified`.

**Cause.** Every source was asked for the same page, on the stream that also carries the entries. The copies shared the link and exceeded a fixed timeout. Backpressure also allows a backlog of 655 s at the required rate, while deferrals end after 120 s.

**Fix.** Pages of values have their own connections. Their bytes extend the timeout, and a download that another is ahead of is canceled. While verified values arrive at 50 KiB/s, a member reports `ok` without values, which decides the epoch and saves nothing.

A longer deferral was rejected: only 8 epochs take bundles, so the provider could have kept a cheated epoch from closing.

**Cost.** A `consistent` epoch no longer implies that its writes are `saved`; `consistent_size` still does. A provider that trickles values is reported up to 328 s later than before. A replay that lags in entries, not values, still ends `unverified` after 4 epochs, because those could hide a violation.

**Tests.** `TestArrivingValuesDelayOnlySaved`, `TestOKWithoutValuesNeitherSavesNorEndsAHandover`, `TestProgressExtendsTheTimeoutOfAPage` and `TestSlowLinkDoesNotCarryAPageFromEverySource`.
