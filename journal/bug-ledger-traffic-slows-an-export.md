# An export fails on a link of 105 KB/s that also carries the ledger's traffic

**Found by** an independent, model-run test of listings.

**Symptom.** An export of 8 MB without writes failed over `tc tbf rate 840kbit burst 16k limit 200k` with "no response, or one slower than 65536 bytes per second", although the manual said that a listing needs 64 KiB/s.
It succeeded through a proxy of the same rate, which the connections to the validators did not use.

**Cause.** The command's own requests to the validators. In one measurement, their responses took 2.2 MB of the link's first 5.6 MB, about 40 KB/s, which leaves the records less than the last limit of `Listing.Load`.
Abandoned responses did not occupy the link: the first request of each later round took under 200 ms.

**Fix.** An export stops following the ledger while it downloads a page of records. It needs the ledger only before and after the listing. A running mirror keeps following it.

An export of 8 MB from a devnet with 7 validators, with all responses through one `tbf`, one run each:

| Link | Before | After |
| --- | --- | --- |
| 105 KB/s | 425 s | 428 s |
| 87 KB/s | Unfinished after 900 s | |
| 80 KB/s | Unfinished after 900 s | 428 s |
| 75 KB/s | Unfinished after 900 s | 430 s |

So the first failure did not recur at 105 KB/s, but at 87. Lowering the last limit instead would let a slow source hold every listing four times as long.

**Remaining.** Most of those times is the three faster limits, which each of the seven sources must miss first. So the export transferred 32 to 45 MB. The limit of 64 KiB/s counts only records and values, so the link needs somewhat more.

**Test.** `TestLedgerPausesOnlyWhileRecordsAreDownloaded`.
