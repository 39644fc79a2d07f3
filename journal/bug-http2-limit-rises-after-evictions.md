# An anonymous client could raise the limit of HTTP/2 requests

**Found by** an independent, model-run test of [the fix for announced trailers](bug-announced-trailers.md), which introduced it.

**Symptom.** With `max_connections` 100, an aggregator held 90 requests before 300 evictions and 270 after them, until its restart.

**Cause.** A request took its connection as evicted if that had no count. A late request created the count again, so each evicted request subtracted its weight a second time.

**Fix.** Each request keeps its connection's counter, and releases nothing if that counter was evicted. The same run holds 90 requests before and after.

**Cost.** One allocation for a connection's first concurrent request.

**Tests.** `TestLateRequestOfAnEvictedConnectionKeepsTheHTTP2Limit`.
