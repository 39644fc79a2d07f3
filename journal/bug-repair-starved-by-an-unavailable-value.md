# A value that no source had delayed the repair of the others

**Found by** a rare timeout of `TestDamagedValuesAreFetchedAgain`.

**Symptom.** An aggregator that had lost its blobs was not intact after a minute, although the server had every current value.

**Cause.** One damaged value had been replaced by an unsaved write, so it still awaited repair, but the server had pruned it. Each request for it ends the attempt and costs a backoff of up to 1 s.
`FindDamagedValue` took the first key of a map iteration as a random one. Go starts an iteration at a random slot, so in a map that repairs have nearly emptied, a key that closely follows another is rarely first.
In stalled runs, the unavailable one of two values was selected up to 98.6% of the time. The first guess, a race between `Verify` and `Repair`, was wrong.

**Fix.** The selection is uniform. In 20 parallel processes on 5 busy cores, 2 of 801 runs timed out before, and 53 took over 10 s. Afterwards none of 600 timed out, and one took over 10 s (11.2 s).

**Cost.** One more pass over the damaged values, at most 65,536, per request. A request for an unavailable value still costs its backoff, so with k of them the last available one takes about k seconds from a single source.

**Tests.** `TestDamagedValuesAreSelectedUniformly` failed 100 of 100 runs without the fix.
