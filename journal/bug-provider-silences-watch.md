# Bug: a provider could silence `watch`

Found by an independent, model-run review, in two ways.

**One timestamp after the year 9999** has no JSON encoding. The webhook retried that error for ever, and `watch --json` and `history --json` exited at the entry. No rule checks timestamps, so the aggregators confirm it. Such a time is now reported as unknown. Test: `TestChangeWithAnyTimestampCanBeReported`.

**Pages of one entry,** each just within the hedge delay, kept `watch` behind without limit. Every page asked the provider first, and any page that was not empty counted as progress.

| Option | Assessment |
| --- | --- |
| Ask an aggregator after a short page | The provider sends full pages slowly instead |
| Stay with the source that had the best rate | One slow page of a faulty aggregator makes the slow provider the best |
| Alternate pages | The provider's delay still bounds the rate |
| Give the provider and the aggregators equal time (chosen) | Either can at most halve the rate. A watcher that needs one page per poll never asks an aggregator |

The cost is that the aggregators serve about half of a catch-up. Test: `TestChangesAreNotDelayedByShortPagesOfTheProvider`.
