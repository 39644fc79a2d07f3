# Two clients that put and deleted one key stalled it for 4 s at a time

**Found by** an independent, model-run test of the core, on real processes.

**Symptom.** Without a fault, the key got no write for exactly 4 s, up to three times in a row. About 60 unconditional writes a minute failed.

**Cause.** A server [reserves a key](bug-write-starves-beside-faster-writer.md) for a deletion that has lost its version. That included a deletion chained behind its client's put, and the reservation delayed that put.

**Fix.** A chained write gets no reservation. The first write of its chain gets one, and the others follow it.

**Cost.** A deletion behind a put waits for that put's second loss, instead of its own first.

**Tests.** `TestChainedDeletionDoesNotDelayItsPredecessor`.
