# One server's maintenance page locked clients out

**Found by** an independent, model-run test of the clients.

**Symptom.** One server's proxy answered with a page and status 200. Of 24 clients that make one call per session, 9 failed with `rejected` every time, although two servers were healthy.

**Cause.** A rejected call was not repeated, and the stored seed selected the same replica in each session.

**Fix.** Both SDKs repeat the request on the other replicas if an answer lacks the log's signature. A response that the server has signed is still rejected at once, because it is the provider's own.

**Cost.** If every replica gives such an answer, the call fails after one request to each.

**Tests.** `TestCallLeavesReplicasThatAnswerWithAMaintenancePage`, and "a call leaves the replicas that answer with a maintenance page" in TypeScript.
