# An empty replica never caught up on a link below 420 KB/s

**Found by** an independent, model-run test of the core.

**Symptom.** With 12 MB of records and 375 KB/s between the servers, an empty voter repeated the first chunk of its snapshot for ever.

**Cause.** Each chunk of 8 MiB had a fixed timeout of 20 s, and the exporter closed its export 20 s after the last request. Pages of history, pages of batches and large values had fixed timeouts too.

**Fix.** All four now go on while the peer's large responses arrive at 16 KiB/s. They share one connection, so any of them counts as progress. While a chunk is in transit, the importer keeps the export open with a call every 5 s.

**Rejected.** A longer idle timeout would let a dead importer hold the exporter's Raft log for minutes. Smaller chunks would break the transfer between releases, because a short chunk is the last.

**Cost.** One route between replicas. An exporter of an earlier release still needs 420 KB/s.

**Tests.** `TestLongReplicaDownloadsOverASlowLink`, which covers all but the pages of batches.
