# One aggregator could stall a migration after the retirement

**Found by** an independent, model-run test with a faulty aggregator.

**Symptom.** Its last head had 4,000,000 invented entries. At 32 KiB/s `migrate` would have needed 3 days, with the directory unavailable. At full speed it held 2 GiB after 23 s.

**Cause.** It fetched the longest last head first and kept it in memory, without checking the server's signature.

**Fix.** Each page must be under a head that the server has signed. That does not suffice, because the provider can sign anything. The last heads of any quorum have every confirmed write, so it now fetches the shortest quorum first. A longer head gets 65,536 more entries, and 10 s plus twice the quorum's time. One that misses this counts as possibly containing every other branch, as an unavailable one did.

**Rejected.** Validating each entry as it arrives. Ticks are valid and cost nothing to invent.

**Test.** `TestInventedLastHeadDoesNotDelayTheMigration`.

**Cost.** Unsaved entries are fetched once more for each longer head, without values. With one member down, a signed head of a faulty one is needed for the quorum and has no such bound.
