# The first release ran on a half-converted store

**Found by** an independent, model-run test of leads from reading the code.

**Symptom.** After a kill during the conversion the first release still took writes, and the next upgrade found the store corrupt.

**Cause.** The tables got the new layout version last. The first release ignored the commit log, whose old commits were later repeated over its newer tables.

**Fix.** The conversion first flushes layout version 127, which both earlier releases refuse. Discarding the commit log of a layout 1 store was rejected, because the second release may have stored writes only there.

**Cost.** One more flush in a conversion. A store that is already corrupt is not repaired.

**Tests.** `TestFirstReleaseRefusesAStoreOnceItsConversionHasCommitted`.
