# A restore skipped lost objects that a server still cached

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `import` exited 0, and the values were unreadable once the servers restarted.

**Cause.** The restore took a successful read as proof of storage, and the server answered from memory.

**Fix.** A server's listing of records bypasses the cache. If an object is lost and the cache has its value, the server writes that to its disk and uploads it again. A restore lists the pages that start at its large keys, and rewrites those that the server cannot list.

**Rejected on paper.** A check at each cache hit makes reads wait for the bucket, and a periodic one can come after the eviction. Rewriting every large value would keep a rerun from resuming.

**Cost.** A restore with large values first reads up to 2 MiB for each, one page at a time, and at most the directory once. It fails if no server lists. A server's listing needs the bucket for cached values too.

**Tests.** `TestLongRestoreStoresValueThatOnlyTheCachesHave`, `TestCachedValueWithACorruptObjectSurvivesARestart`.
