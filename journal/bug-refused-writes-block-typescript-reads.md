# Sixteen refused writes made every read of a TypeScript client fail

**Found by** an independent, model-run test of the deletion fixes.

**Symptom.** A proxy answered writes with 429 and passed the reads. With 16 or more waiting writes, each read of another key ended `unavailable` after 10 s. With the fallback, reads left the healthy provider. Go was not affected.

**Cause.** At most 16 exchanges run at once, because a request can link only so many views. A write kept its slot through all its retries.

**Fix.** Writes and their version reads take at most 14 slots. Releasing a slot during a backoff would let a retry carry views that other exchanges have replaced meanwhile.

**Cost.** A burst of writes has 14 requests in flight instead of 16. Its throughput was not measured again.

**Test.** "a read passes writes that keep their slots", in `put-burst.test.ts`.
