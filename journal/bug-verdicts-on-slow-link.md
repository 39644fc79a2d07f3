# `verdicts` failed on a 1 Mbit/s link

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** With over 1,024 records on the ledger, it reported that 0 of 7 validators answered.

**Cause.** The request for a page went to another validator every 100 ms regardless of progress, and each had 3 s. The copies shared the link, so none finished.

**Fix.** Reads of final records are hedged only when the response pauses or is slower than 16 KiB/s. A page times out after a pause of 3 s, or when it is 3 s behind 4 KiB/s.

**Cost.** By the constants, an unresponsive validator delays such a read by about 0.75 s instead of 0.1 s.

**Tests.** `TestSlowPageIsNeitherTimedOutNorFetchedFromEveryValidator`.
