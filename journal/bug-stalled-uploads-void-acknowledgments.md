# Slow receipt uploads left an acknowledged attestation uncovered

**Found by** a model-run trace of [the overload under a withheld log](bug-withheld-log-overload.md).

**Symptom.** Three aggregators had acknowledged an attestation, but the Go SDK reported no quorum, posted it to the ledger and sent it again.
A provider could cause this for all clients at once, since a withheld log makes each upload its receipts.

**Cause.** The attempt for one aggregator included the uploads. When they outlasted the 5 s wait for a quorum, its verified acknowledgment was dropped.
The delivery also held its slot in the process's limiter for that time. The TypeScript SDK did not have the bug.

**Fix.** The uploads run beside the collection. One that has not ended with it is marked as failed, so the receipts stay stored and are offered again. The slot is released at the quorum.
Releasing the slot without the first change made the overload worse.

**Cost.** The limiter no longer bounds a process's concurrent uploads. Each still ends within 3 s for every 64 receipts.

**Tests.** `TestStalledReceiptUploadsLeaveTheAttestationCovered`.
