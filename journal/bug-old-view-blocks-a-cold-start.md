# One faulty aggregator kept servers with a bucket from starting

**Found by** an independent, model-run review of the code, and then shown on processes.

**Symptom.** All servers restarted, and one aggregator named a genuine old checkpoint as its largest view. No read succeeded in 60 s, and three epochs of an honest provider became `unverified`.

**Cause.** A cold start waits until the log contains every known checkpoint. `lacksHead` took "archived" for "absent", and nothing loaded the tile.

**Fix.** An archived head is not missing. Only hashes under a final `consistent` verdict are archived, so the log has the audited entries of that size. Waiting for the load would have let the faulty member extend an outage of the bucket to the whole directory.
A head in a gap that a snapshot has left still waits, because that snapshot may be of an abandoned branch.

**Cost.** None.

**Tests.** `TestOldViewOfOneMemberDelaysAColdStartOnlyInAGap`, and the simulator's workload `archive`.
