# A large timeout of package mobile expired at once

**Found by** an independent, model-run reading of the package.

**Symptom.** `Long.MAX_VALUE` milliseconds became a negative duration.

**Cause.** The conversion to nanoseconds overflowed.

**Fix.** It is limited to the longest duration.

**Tests.** `TestLargestTimeoutDoesNotOverflow`.
