# One aggregator could keep a relay on old progress

**Found by** a model-run reading of the code. It was shown with mock aggregators, not on a cluster.

**Symptom.** A server's or edge's `/v1/progress` stayed behind the ledger, which delays `saved` for its clients.

**Cause.** The relay stayed with an aggregator for as long as each answer had a later record. A faulty one could return the whole history, one record in each poll.

**Fix.** The relay polls every member of group 0, and keeps the latest record. Moving on after each record was rejected, because a silent member would then delay every fourth one.

**Cost.** 3f + 1 long polls and proof checks for each relay instead of one.

**Test.** `TestAggregatorWithOldRecordsDoesNotDelayProgress`.
