# One dead server made restored voters unready

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After a restore, stopping one server made the others answer 503 on `/readyz`, and its replacement never became ready. Even with all servers up, readiness took 25 to 55 s.

**Cause.** No node has a large value that was replaced before the restore. A replica gave it up only while the latest answer of every peer was a refusal, and a connection error replaced that answer. It also asked each source for one missing value in each poll.

**Fix.** A refusal is kept. For a replaced value, readiness does not wait for a minority of the replicas whose requests fail; a current value still needs every peer's answer. After the first refusal of a replaced value, the next is requested at once.

**Cost.** If the only copy of a replaced value is on a replica that is down, the others are ready without it.

**Test.** `TestRestoreAfterProcedure` stops a voter after each restore, and requires that another is ready.
