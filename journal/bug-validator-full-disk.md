# A validator with a full disk hung and stayed ready

**Found by** an independent, model-run review of the code against its dependencies.

**Symptom.** It answered no query, ignored SIGTERM and logged 150,000 errors a minute.

**Cause.** A recycled write-ahead log needs no new block, so only the flush failed. Pebble retries a flush for ever and blocks commits once its memtables are full.

**Fix.** A background error or a corrupt table ends the process in `kvstore`, which aggregators use too. The log's store had the same cause for errors that spare its commit log. It now fails at the first background error, and ends the process if a commit is already stalled.

**Cost.** A transient error of a flush or a compaction now costs a restart.

**Tests.** `TestFailedFlushEndsTheProcess`, `TestFailedBackgroundFlushFailsTheStore`, `TestFailedFlushDuringAWriteStallEndsTheProcess`.
