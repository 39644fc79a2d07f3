# One server's maintenance page locked clients out

**Found by** an independent, model-run test of the clients.

**Symptom.** One server's proxy answered with a page and status 200. Of 24 clients that make one call per session, 9 failed with `rejected` every time, although two servers were healthy.

**Cause.** A rejected call was not repeated, and the stored seed selected the same replica in each session.

**Fix.** Both SDKs repeat the request on the other replicas if an answer lacks the log's signature. A response that the server has signed is still rejected at once, because it is the provider's own.

**Failed attempt.** The first fix only tried such a replica last. If the healthy one took longer than the hedge delay, the hedge got the page again and the call failed.
The TypeScript test showed that on a busy machine. The repeated request now excludes the replica.
The Go SDK also decoded the next answer over the unsigned one, whose leftover fields made it reject a valid response (`TestUnsignedResponseLeavesNothingInTheNextOne`).

**Cost.** If every replica gives such an answer, the call fails after one request to each and one more. If the others are down, it fails at its timeout, as unavailable.

**Tests.** `TestCallLeavesReplicasThatAnswerWithAMaintenancePage`, `TestMaintenancePageDoesNotPreemptASlowReplica`, and "a call leaves the replicas that answer with a maintenance page" in TypeScript.
