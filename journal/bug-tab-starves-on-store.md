# One tab's large read starved while another tab polled

**Found by** an independent, model-run test of the TypeScript SDK.

**Symptom.** A read of 1,000 keys timed out.

**Cause.** An optimistic update was repeated without fairness, and a slow one nearly always lost.

**Fix.** A first attempt takes a shared Web Lock, and a repeat the exclusive one. A tab steals the lock after 2 s, so a frozen holder blocks nobody for longer.

**Cost.** One more lock request per update.

**Tests.** "a slow update succeeds while another tab updates without a pause".
