# A bucket outage delayed other reads of a gateway or an edge

**Found by** a review of the gateway and the edge, and reproduced on separate processes.

**Symptom.** While 20 uncached values a second were requested from a silent bucket, 38 of a gateway's 50 reads that needed no bucket took over 2 s. With values of 8 MB it was 44, and some took over 15 s.
Through an edge, 10 such requests a second delayed 21 of 25 reads of a local large value.

**Cause.** Both bound their memory with slots, 128 and 16, which a read also held while it had no byte. A server whose budget for the bucket was in use answered 429, after which their client lowered its limit on all reads.

**Fix.** A read that has had no large response for 1 s, or 250 ms on an edge, lets another start. A second set of slots bounds the reads that receive a large response. The server answers 503.
Taking the slot only at the response was rejected, because healthy servers would then load hundreds of values that nobody reads yet.
The same runs now delay 0, 2 and 0 reads. Those two came in the outage's first seconds.

**Cost.** More connections to the servers in an outage. Beyond 128 such keys a second on a gateway, or 64 such reads on an edge, others wait again. The fixed delay [failed reads on a distant edge](bug-distant-edge-fails-large-reads.md).

**Tests.** `TestUnavailableValuesDelayNoOtherKey`, `TestUnavailableValuesBlockNoOtherLargeRead`, `TestDownloadLimiterBoundsOnlyLargeResponses` and `TestBucketOutageDelaysNoLocalValue`.
