# An edge far from the servers failed large reads

**Found by** an independent, model-run test of [the fix for bucket outages](bug-bucket-outage-blocks-gateway-and-edge.md), which caused it.

**Symptom.** On a link of 10 MB/s with a round trip of 300 ms, 36 to 44 of 64 concurrent reads of 500 KB failed without any fault.

**Cause.** A read counted as stalled after a fixed 250 ms, also while it only waited for the round trip or the link's queue. All 64 started, and the 48 responses that the edge did not read used the link, were hedged and timed out.

**Fix.** An edge adds three round trips, as measured on its small reads. On an edge or a gateway, no read counts as stalled while another has a large response. No read fails in three such runs.
The gateway keeps its 1 s: at a round trip of 600 ms, none of 400 reads of 150 KB failed, before or after.

**Cost.** In a bucket's outage, a distant edge passes fewer stalled reads: 14 a second at 300 ms, instead of 64. Stalled reads also keep their slots until the running large transfers end.

**Tests.** `TestLongRoundTripStartsNoFurtherLargeRead` and `TestDownloadBehindATransferIsNotStalled`.
