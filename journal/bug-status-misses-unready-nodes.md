# `status` reported no problem while a node was not ready

**Found by** a review of the monitoring.

**Symptom.** A server with a blocked disk or without its values, or an aggregator that followed the ledger but could not fetch the log, was in no diagnosis. A voter with a blocked disk also counted toward a safe restart.

**Cause.** The diagnosis read `/v1/status`, and only `/readyz` had those conditions.

**Fix.** It also reads `/readyz` of each server and aggregator, and reports the new warning `node_not_ready` with the node's reason.

**Cost.** One more request to each of those nodes for a diagnosis.

**Tests.** `TestRunningNodesThatAreNotReadyAreNamed`.
