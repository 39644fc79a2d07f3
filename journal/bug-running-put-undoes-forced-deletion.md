# A running put undid its client's later forced deletion

Found by an independent, model-run test, in both SDKs. A run with two writers and a migration showed deletions that were signed again above their own forced copies, and a put can take the same path.

**Symptom.** A client starts a put, and then deletes the key while the provider does not answer. The deletion is forced, and its call ends. When the provider returns, the put's caller still waits, so the put is signed above the tombstone.

**Cause.** The outbox ended an earlier put only if the forced deletion had skipped that put's version. That misses a put that has no version yet, and one whose version another client took first, such as a thief.

**Fix.** Before a forced deletion is first sent, the outbox marks every open put of its key. A marked put keeps its signature and gets no other, so it applies below the deletion or never.

| Rejected | Reason |
| --- | --- |
| End the earlier puts when a response shows the deletion | No response need show it: a later record hides it, and the outbox forgets an unsigned deletion when its call ends |
| Cancel their calls | A batch has other keys, and each signed put would end with an unknown outcome |

The simulator's forced deletions bypass the outbox, so it could not find this and has no mutant for it.
