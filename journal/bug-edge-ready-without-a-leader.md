# An edge stayed ready while every read failed

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** With two of three servers paused, `/readyz` of each edge returned 200.

**Cause.** Readiness needed only the list of edges, which a server without a leader still provides.

**Fix.** After a failed batch, the edge also reads one record each second, and is not ready until a read succeeds.

**Cost.** An idle edge notices the outage only at its next read.

**Tests.** `TestLongEdgeIsNotReadyWithoutALeader`.
