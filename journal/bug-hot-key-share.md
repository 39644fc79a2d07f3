# A publisher of one key was held at an eighth of its share

**Found by** an independent, model-run stress test: one key took about 730 of 2,000 writes a second, against a share of 5,000.

**Causes.**

1. Single small writes always get the configured rate, and large requests may get an eighth. The SDK merges the waiting puts of a key into large requests, so the lower rate sustained its own cause.
2. The factor fell by 12 steps or more for any late tick, and rose by one for each other. So it stayed at its minimum if a twelfth of the ticks were late for any reason.
3. A chained request could overtake its predecessor in the Go SDK, because only a small one is pipelined on a busy connection. The server held it for 1 s, while the predecessor waited for that connection.

**Fix.** A request of small writes of one key has the rate of single writes. Up to a factor of 1, only the second of two consecutive late ticks lowers it. A chained request waits until its predecessor is on a connection.

## Results

Three servers share one core, beside 940 reads a second. The machine had other work. Old and new alternated three times, and each other row is one run.

| | Writes a second | Read p50 (ms) | Read p99 (ms) |
| --- | --- | --- | --- |
| Before | 722, 735, 745 | 36, 15, 17 | 172, 63, 91 |
| After | 1,837, 1,811, 1,956 | 36, 23, 30 | 139, 91, 97 |
| Only fix 1 | 1,963 | 27 | 91 |
| Only fix 2 | 757 | 18 | 110 |
| Only fix 3 | 734 | 21 | 111 |
| Fixes 1 and 3 | 2,001 | 22 | 82 |
| The same writes over many keys | 1,993 | 32 | 119 |

**Cost.** The median read takes 30 ms instead of 17, which is what the same writes cost on many keys. The p99 is within the noise. Imports of many keys and large values keep the lower rate. The effect of fix 2 on their neighbours was not measured.

**Wrong guesses.** Fix 2 passes the model of the bug, but gains nothing on real nodes, where one request of 128 writes seems to delay several ticks.
Fix 1 alone gave 706 to 1,317 on busier cores, with pauses of 1 s, and so did a share without a limit. That led to cause 3. A minimum factor of 1/2 gave 2,046 and 1,406.

**What remains.** A key has 256 writes in flight, so 2,000 a second need a response within 128 ms. Whether a TypeScript request can overtake in the same way was not examined.

**Tests.** `TestOnlySmallWritesOfOneKeyAreAKeyBacklog`, `TestFlowBelowItsConfiguredRateRecoversFromABacklog` and `TestChainedPutDoesNotOvertakeItsLargePredecessor`.
