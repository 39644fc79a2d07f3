# A fallback read of many keys times out, or never ends

**Found by** an independent, model-run test of the clients.

**Symptom.** With healthy aggregators 50 ms away, 500 small values timed out in both SDKs. In Node.js, 1,000 keys of 200 bytes neither returned nor failed in 10 minutes.

**Cause.** Three faults.

- Each value beyond the first response had a request of its own, one after another.
- TypeScript takes a request above 64 KiB to a second node for a copy, and holds it back for a second. The third member of a quorum then started when the round timed out.
- Each repeated round's responses postponed the call's timeout again.

**Fix.** One request asks for all missing values, and the next starts at another member if some are left. A request that a quorum needs is no copy. Rounds no longer postpone the timeout, and only a read's first download of values does.

**Cost.** A read whose first download fails on a slow link gets no further time for the second.

**Test.** The end of `TestReadOutlastsARefusingProviderAndAChangingKey`, "a read of many long keys and small values" in `fallback.test.ts`, and "a large request for a quorum" in `slow-uplink.test.ts`.
