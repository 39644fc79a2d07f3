# A key rotation left attested epochs without a verdict

**Found by** the project's own records.

**Symptom.** `attestation prove` for a read just before a rotation on the same hosts timed out.

**Cause.** An aggregator audits one log, and `migrate` returned before the old log's epochs were decided.

**Fix.** If the successor reuses an aggregator, the command waits for the verdict of the epoch in which the retirement became final.

**Cost.** Up to 2 epochs more of outage. A client that attests later is still not audited, because no aggregator has that log.

**Tests.** `TestLongRotationWaitsForVerdictsOfReusedAggregators`.
