# A server that had run twice blocked a later election

**Found by** an independent, model-run test of upgrades and daily operation.

**How it showed.** A replaced machine booted once more with its old key, for 3 s. At the next failure of the leader, the two remaining voters elected nobody.

**Cause.** The second process left a higher incarnation at the peers. The running one raised its own only during recovery, so every candidate took its votes for those of a dead process.

**Fix.** A pre-vote carries the candidate's incarnations, and a voter that finds a higher one for itself exceeds it before it votes. A vote that was cast earlier keeps its old number and stays void.

**Cost.** A few bytes in a field that earlier releases ignore.

**Test.** `TestVoteCountsAfterASecondProcessUsedTheKey`.
