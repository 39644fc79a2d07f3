# `migrate` retired the log before it found aggregators of the first release

**Found by** an independent, model-run test of the data tools.

**Symptom.** With only the validators and clients upgraded from `ec8cefd`, as the procedure said, the command retired the log and then failed on the unknown route `/v1/retire`.

**Cause.** The trial accepted any recovered aggregator of the log.

**Fix.** It counts only those whose status has `cosigned_size`, which came with that route, and names the upgrade. The procedure now lists the aggregators too.

**Cost.** None.

**Tests.** `TestTrialRefusesAggregatorsOfTheFirstRelease`.
