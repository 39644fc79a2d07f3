# An export fails on a link of 105 KB/s that also carries the ledger's traffic

**Found by** an independent, model-run test of listings.

**Symptom.** An export of 8 MB without writes failed over `tc tbf rate 840kbit burst 16k limit 200k` with "no response, or one slower than 65536 bytes per second", although the manual said that a listing needs 64 KiB/s.
It succeeded through a proxy of the same rate, which the connections to the validators did not use.

**Cause.** Probably the command's own requests to the validators. In one measurement, their responses took 2.2 MB of the link's first 5.6 MB, about 40 KB/s, which leaves the records less than the last limit of `Listing.Load`.
Abandoned responses did not occupy the link: the first request of each later round took under 200 ms.

**Still open.** No fix was tried.

**Tests.** None.
