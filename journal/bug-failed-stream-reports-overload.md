# A broken stream reported an overload

**Found by** `TestPowerLossUnderLoad`, which failed once under the race detector on a busy machine.

**Symptom.** Two small calls failed with "the client's limit of 33554432 unsent request bytes is reached" when their server stopped.

**Cause.** After a failed write, the frame writer closed itself before the stream had its error. A call in between took the refusal of its frame for a full queue.

**Fix.** The writer's owner closes it. The client does so after it has canceled the stream, so such a call fails with the connection's error.

**Cost.** None.

**Tests.** `TestFailedWriteOfAStreamIsNoOverload`.
