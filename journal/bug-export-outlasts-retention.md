# An export that outlasted the retention failed during writes

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With `retention: 2s` and one write a second, an export of 15 MB over 500 KB/s exited 1 after 417 s and 7 complete downloads. A new mirror and a new aggregator use the same listing.

**Cause.** A listing fetched the entries since its start only after all records, when the source had pruned them. From an aggregator, every attempt also began at the saved size of the command's start.

**Fix.** The listing loads the new entries every 500 ms, concurrently with the records. An attempt at an aggregator begins at the current saved size. The verification of signatures, head and state root is unchanged.

**Failed attempt.** Loading the entries between pages still failed, after 73 s, because one page took longer than the retention.

**Regression.** An independent, model-run test of that fix found that an export over 105 KB/s failed beside 70 KB/s of writes, because the entries kept the records below their minimum rate.
After such a timeout, the last round now loads the records alone and then the entries. That attempt must end within the retention. `TestListingSucceedsIfEntriesTakeMostOfItsLink` shows it.

**Cost.** Up to 4 small requests a second during a listing with few writes.

**Tests.** `TestListingOutlastsTheRetention`, `TestListingOfAnAggregatorStartsAtTheCurrentSavedSize`, `TestListingFailsIfAConcurrentlyLoadedEntryIsRefused`.
