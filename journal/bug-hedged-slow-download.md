# A large read timed out on a link that was fast enough

**Found by** an independent, model-run test of the clients.

**Symptom.** On a 31 KiB/s downlink, a read of 1 MiB failed after about 64 s, although 16 KiB/s should postpone the timeout.

**Cause.** A client sees progress once per TLS record, which took longer than the hedge delay. All three servers then sent the value, each at a third of the link's rate, and only the largest single transfer postponed the timeout.

**Fix.** In both SDKs, the attempts of a call count together while their sum reaches the minimum rate.

**Cost.** The duplicate downloads remain, so such a read takes up to three times as long as it needs. A provider can prolong a call by the same factor, if it sends that many more bytes.

**Tests.** `TestHedgedDownloadsThatShareAFastEnoughLinkDoNotTimeOut`, and "hedged downloads that share a fast enough link do not time out" in TypeScript.
