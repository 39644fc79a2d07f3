# A lagging voter and an empty one both keep recovering

**Found by** 2 of 20,000 new seeds of the deterministic simulator, 7008501 and 7015256. It was not tried on real processes.

**Symptom.** Of three voters, one has lost its disk, one has restarted with an intact but shorter Raft log, and the third is elected. The first two stay in recovery for the remaining 10 epochs. In one seed the honest provider is `unverified` throughout. No safety check failed.

**Cause.** Not traced.

**Still open.** No fix was tried.

**Tests.** `TestLaggingVoterRecoversBesideAnEmptyOne` is the expected failure.
