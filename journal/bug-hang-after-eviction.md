# Clearing a site's data during a call hung the tab's client

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** Every later call timed out.

**Cause.** If Chromium closes a connection by force, a committed transaction may get no event, and it held the store's semaphore.

**Fix.** The connection's `close` event rejects the running transactions. An update also claims a revision above any claim that an eviction has left.

**Tests.** "a transaction that gets no event ends when the browser closes its connection", "a claim that an eviction has left blocks no update".
