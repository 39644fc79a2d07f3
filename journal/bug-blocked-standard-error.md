# A node hung while its standard error was not read

**Found by** an independent, model-run test of what nodes report.

**Symptom.** A follower with a full pipe stayed ready but stopped driving Raft, so a restart of the leader stopped the service.

**Cause.** The logger wrote on the caller's goroutine.

**Fix.** Nodes, the gateway and the mirror log through a queue. The caller still waits for each line, up to 20 ms, because a fatal error exits at once and a plain queue would lose its message.

**Cost.** Beyond 4,096 queued lines, further ones are dropped and counted.

**Tests.** `TestBlockedLogOutputBlocksNoWriter`.
