# The simulator misses the successor of an empty log

**Found by** a sweep of the deterministic simulator (seed 13002151). The product was right.

**How it showed.** The run failed with "the successor is not registered", although the registration was final in slot 59.

**Cause.** Faults had kept the servers from starting, so the log was empty at its registration. The simulator recorded the log's size at that time, and took 0 for no registration. It started no successor, and skipped its check of later verdicts.

**Fix.** The size is optional. No bound or check has changed, and that check now also covers an empty log.

**Test.** The seed, in `TestKnownFailingSeeds`.
