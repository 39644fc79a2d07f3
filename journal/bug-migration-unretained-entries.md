# `migrate` failed after the retirement if the aggregators' disks had been replaced

**Found by** an independent, model-run test of the migration fixes.

**Symptom.** The provider was lost with a confirmed, unsaved deletion, and each aggregator then restarted in turn without its disk. `migrate` retired the log and failed with every flag. With an older mirror, `--without-aggregators` succeeded without the deletion.

**Cause.** An aggregator that has loaded a listing retains no earlier entry, but the command required every entry from the saved head to the last heads.

**Fix.** Without those entries, it loads a listing that f+1 aggregators have verified, also under `--without-aggregators`. A last head counts towards the quorum if it is proven to be a prefix or an extension of that listing's head.

**Cost.** One more listing during the outage in that case. `later-writes.jsonl` omits the writes that the listing covers.

**Tests.** `TestLongMigrationAfterEveryAggregatorDiskIsReplaced`, `TestLastHeadsWithoutEntriesMustAgreeWithStore`.
