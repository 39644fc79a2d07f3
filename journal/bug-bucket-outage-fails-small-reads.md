# Bug: behind an edge, a bucket outage failed small reads

Found by an independent, model-run test of the core. While the servers' bucket was silent, a client that read one uncached large value a second lost 254 of its 500 small reads. Without an edge it lost none.

**Cause.** The server answers such a read with 503 on purpose, so that nobody takes it for an overload. The edge retried for 3 s, took its own timeout for an outage of the servers, and answered 429 with a retry time. The client then shed all its reads.

**Fix.** A forwarded read or page keeps its error. Batches and writes still signal a real outage, and every client makes those. In the same test, none of 1,500 small calls failed, and the slowest took 2 s.

Test: `TestTimeoutOfALargeReadNamesNoRetryTime`.
