# A bucket outage failed reads that needed no bucket

**Found by** an independent, model-run test of the servers' storage.

**How it showed.** While clients requested one uncached value from a silent bucket, about half of the reads of cached and local large values got 429.

**Cause.** A download held its share of the 128 MiB for large responses while it waited for the bucket.

**Fix.** A download that needs the bucket uses a budget of its own.

**Cost.** Up to 128 MiB more memory with a bucket. A value that is not uploaded yet is read twice.

**Test.** `TestBucketOutageDelaysNoLocalValue`.
