# History before a pruned range was not copied

**Found by** an independent, model-run test of the fixes to the servers.

**How it showed.** One voter retained entries before a range that its peers had pruned while it was down. The voters got empty disks in turn, and those entries were then gone.

**Cause.** The first page of history without entries raised the receiver's first index, so it never asked for earlier ones.

**Fix.** A page has either entries or only hashes, and the latter ends where its sender has entries again. The receiver prefers that page, and raises its first index only when it has reached it.

**Cost.** Every peer is asked for each page of hashes, instead of one.

**Test.** `TestOwnEntriesSurviveAPeerThatHasPrunedLaterOnes`, whose second half had asserted the loss.
