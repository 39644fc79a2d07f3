# Firefox at its quota stores a put without its value

**Found by** an independent, model-run test of the clients.

**Symptom.** The put ended `unknown_outcome` and was never sent. Every later put of the key queued behind it, also after a restart with free space.

**Cause.** The store calls `commit()` at once, so that a frozen tab blocks no other. After that call Firefox aborts only if the last request fails. We knew that, and had put the revision's claim last, but forgot that any request can exceed the quota.

**Fix.** Before its first update, the store runs a transaction whose middle request fails. A browser that completes it gets no explicit commit for updates. That needs no list of browsers. A stored put that lacks its value is withdrawn, so a damaged store recovers.

**Cost.** One more transaction for each store that is opened. In Firefox, an update needs its tab's event loop once more.

**Test.** "an update beyond the quota changes nothing" in `firefox.test.ts`, and "a stored put without its value is withdrawn" in `call-outcomes.test.ts`.
