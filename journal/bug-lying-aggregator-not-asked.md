# No attestation reached the lying aggregator

**Found by** a run of `scenarios/cheats/lying_aggregator.yaml` on a busy machine.

**How it showed.** The cheat failed with "no false acknowledgment reached another party". No guarantee failed.

**Cause.** The cheat kills an aggregator and takes over its port. A relay that calls in between prefers the other members for 5 s, as it should, and the scenario's load ends after 4 s.
With a delay of 1 s added before the takeover, the failure repeated.

**Fix.** The cheat runs sessions until the lying aggregator has acknowledged one, and scores the last session's epoch. `drop_attestation` shares the code. With the same delay, the scenario passes.

**Cost.** The cheat's setup can take 5 s longer.

**Tests.** The scenario and `TestSimulateScoresCombinedCheats` run the cheat. Neither forces the race.
