# Aggregators of an unstarted list were ready, and `configure` gave the wrong advice

**Found by** an independent, model-run test of the aggregators' handover.

**Symptom.** While a list had not started, its members refused every client, and `/readyz` returned 200. Before the aborts, `configure` refused a third list with the advice to wait for the handover, which could never complete.

**Cause.** Readiness covered only the recovery and the disk. `configure` printed its hint about aborts after its checks.

**Fix.** A member is not ready from its list's first epoch until it may sign. `configure` prints the hint first, also for a list that is already posted, and its refusal names the missing aborts.

**Cost.** In a takeover during a pause of finality, the members are not ready for about two polls of their peers.

**Tests.** `TestNodeIsNotReadyWhileItsConfigurationHasNotStarted`, `TestOnlyMembersOfADueListAwaitItsStart`, `TestRefusalDuringAStallNamesTheAborts`.
