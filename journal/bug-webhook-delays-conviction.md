# A slow receiver or a backoff delayed a webhook's conviction

**Found by** an independent, model-run test of the clients, from reading. Tests in virtual time confirmed it.

**Symptom.** A conviction waited for every earlier record of a receiver that was slow but succeeded. Behind a refused record, a conviction that failed once waited 30 to 60 s for its second attempt.

**Cause.** Convictions were posted early only after a failed attempt of the earlier record, and so shared its backoff.

**Fix.** A conviction that has waited 5 s is also posted between two accepted records, with a backoff of its own. A new conviction resets the backoff of a refused record, and is posted before that record's next attempt.
A second, concurrent request was rejected, because receivers have so far got one at a time.

**Cost.** A slow receiver gets a conviction early and twice. A conviction still waits for the running request, which ends within 15 s.

**Tests.** `TestConvictionPassesTheBacklogOfASlowReceiverOnly` and `TestConvictionDoesNotInheritTheBackoffOfARefusedRecord`.
