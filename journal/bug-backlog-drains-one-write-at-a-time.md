# After an outage, puts of a steadily written key never succeeded again

**Found by** an independent, model-run test under load, on real processes.

**Symptom.** After 45 s without servers, 9 of 14 publishers had no successful put in 100 s. Their backlog stayed at 256 writes.

**Cause.** No chain started behind a write whose call had ended, so that later writes could still be canceled at once. The backlog then drained at one write in each round trip. Each new call timed out behind it, and became such a write.

**Fix.** That rule now holds only while the key's latest send has no receipt.

**Cost.** Once a backlog drains, canceling one of its writes needs a request.

**Tests.** `TestBacklogOfEndedCallsDrainsInChains`: 20 writes take 2 requests instead of 20.
