# A node with a frozen disk stays ready

**Found by** an independent, model-run test.

**How it showed.** `/readyz` of an aggregator, validator or server returned 200 while its disk completed no write.

**Cause.** Each role updates its readiness in a loop that blocks on that disk.

**Fix.** The node shell syncs one byte each second, and `/readyz` returns 503 while that has taken over 10 s.

**Cost.** One fsync a second on each node.

**Test.** `TestNodeWithABlockedDiskIsNotReady`, in which a named pipe stands for the disk.
