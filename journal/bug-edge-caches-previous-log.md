# An edge cached the hashes of the previous log

**Found by** an independent, model-run test of the core.

**Symptom.** After a key rotation on the same hosts, one old server that was cut off from the validators answered one batch of a new edge. 16 of 20 later reads were rejected.

**Cause.** The edge checked a batch's proof against its checkpoint, but not that the checkpoint was of the edge's log. Its caches never replace a hash or lower their size.

**Fix.** It verifies the checkpoint's signature before it caches anything.

**Cost.** One signature check for each batch. A read whose batch reaches an old server gets 503, and the SDKs retry it.

**Tests.** `TestBatchOfAnotherLogIsNotCached`.
