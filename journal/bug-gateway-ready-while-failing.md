# A gateway that failed every read stayed ready

**Found by** a review of the monitoring, and by an independent, model-run test of the clients and connectors.

**Symptom.** With a full disk or no link to the servers, every request got 503, while `/readyz` returned 200 and no alert fired.

**Cause.** Readiness and the alert covered only a violation.

**Fix.** After a failed read, the gateway reads one record without its value each second, until a read succeeds. While that fails, it is not ready and `TallyrodGatewayUnavailable` fires.
Counting failed requests was rejected: one unavailable value would remove the gateway from its load balancer, and without requests it would never return.

**Cost.** In an outage of the provider, every gateway is not ready, as every edge is. An idle gateway notices a fault only at its next request.

**Tests.** `TestGatewayIsNotReadyWhileNoReadSucceeds` and `monitoring/alerts_test.yaml`.
