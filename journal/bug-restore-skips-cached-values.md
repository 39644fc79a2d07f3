# A restore skips lost objects that a server still caches

**Found by** an independent, model-run test of the operator's tools.

**How it shows.** `import` exits 0, and the values are unreadable once the servers restart. A second restore then repairs them.

**Cause.** The restore takes a successful read as proof of storage, and the server answers from memory.

**Not fixed.** A check at each cache hit would make those reads wait for the bucket, and a periodic one can come after the eviction. Neither was tried. A restore needs a read that bypasses the cache.

**Test.** `TestCachedValueWithACorruptObjectSurvivesARestart` is the expected failure.
