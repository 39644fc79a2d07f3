# A running put undid its client's later forced deletion

Found by an independent, model-run test, in both SDKs. A run with two writers and a migration showed deletions that were signed again above their own forced copies, and a put can take the same path.

**Symptom.** A client starts a put, and then deletes the key while the provider does not answer. The deletion is forced, and its call ends. When the provider returns, the put's caller still waits, so the put is signed above the tombstone.

**Cause.** The outbox ended an earlier put only if the forced deletion had skipped that put's version. That misses a put that has no version yet, and one whose version another client took first, such as a thief.

**Fix.** Before a forced deletion is first sent, the outbox marks every open put of its key. A marked put keeps its signature and gets no other, so it applies below the deletion or never.

| Rejected | Reason |
| --- | --- |
| End the earlier puts when a response shows the deletion | No response need show it: a later record hides it, and the outbox forgets an unsigned deletion when its call ends |
| Cancel their calls | A batch has other keys, and each signed put would end with an unknown outcome |

**A second path.** A Go call can wait before it enters the outbox: for a successor log, for capacity, or for an earlier forced deletion. Later calls overtook it there, deletions included. In one run across an upgrade and a migration, 541 of 21,005 calls applied after one that had started at least 0.3 s later.
Calls now enter in the order in which they started, for each key, as they did in TypeScript. In both SDKs the mark also reaches the puts that wait there.

The simulator's forced deletions bypass the outbox, so it could not find this and has no mutant for it.
