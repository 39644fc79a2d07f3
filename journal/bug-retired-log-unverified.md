# A retired log was unverified although its servers ran

**Found by** the request record of an independent, model-run test, once, on `b54f6b6`. Its earlier runs passed this check.

**Symptom.** Two `migrate` commands raced during a ledger outage of 5 s and a 6-block fork, with 200 ms blocks on a busy machine. The retired log's epochs 1 and 2 were `unverified` with `commitment_missing`, while its honest servers still ran. The checker found no lost write.

**Cause.** Not traced.

**Still open.** No fix was tried, and no test shows it.
