# A voter's failure during the replacement of another stopped the cluster

**Found by** an independent, model-run test of the servers' storage.

**How it showed.** Of voters A, B and C, the running B was being replaced, and C died just before. Nothing committed until C returned, although three nodes ran.

**Cause.** A replaced voter always left before its successor was promoted, so every replacement passed through two voters, which tolerate no failure.

**Fix.** A voter that the leader hears, and that is caught up, now leaves after the promotion. Four voters tolerate one failure, and their majority has a majority of the remaining three, so the leaving voter's acknowledgment counts.
A dead voter still leaves first: with four voters, one restart would wait for its answer for ever.

**Rejected.** Counting B's acknowledgment after a timeout would commit the demotion, and leave A with the dead C.

**Cost.** `voters` briefly has four keys. A second failure while a dead or lagging voter is replaced still stops three voters.

**Tests.** `TestVoterReplacementToleratesAFailureAtAnyTime`, and the simulator's schedule "voter failure during a replacement".
