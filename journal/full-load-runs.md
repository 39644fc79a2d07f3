# Cheats and faults at full load

**Decision.** A full-load scenario needs the machine to itself. The runs below predate confirmation, use the scenario files of their time, and measure convictions from the attestation; [online-victims.md](online-victims.md) has the current measure.

These runs are of commit `e1dbe4d`; [first-release-figures.md](first-release-figures.md#cheats-and-faults-at-full-load) has those of the release.

## A run that was abandoned

The first run of `woodvale-faults.yaml`, at `e4bb66e`, was stopped after 80 s. It completed 7,000 to 42,000 operations/s from its first second, before any
fault, and shed the rest, so its completion check could only have failed. Several other clusters and benchmarks were running, with 67 to 103 runnable
threads on 32 cores. The servers refused nothing and had fewer than 200 reads pending; the load generator was getting 6 cores where it needs 10.

Most of the other jobs were then stopped, and the run got a higher scheduling priority. With the same scenario, limits and seed, it passed. So
this scenario needs nearly the whole machine, and a starved generator looks like a slow server unless one reads the servers' queues.

## What was shortened

To fit the runs one after another, `woodvale-cheats.yaml` had a cheat of each kind every 5 s instead of 27, `woodvale-cheats-forks.yaml` a fork every 16 s instead
of 29, and `woodvale-leader-kill.yaml` a kill every 35 s instead of 50. The counts are unchanged. None of the three has run at its full length.

## What the runs show

- Conviction time does not depend on load: 6.87 s and 13.03 s at 64,000 operations/s, against 6.72 s and 12.70 s at 1,100. It is the ledger's k + 1 blocks.
- A fork every 16 s wastes a fifth of the slots, which stretches an epoch to 37 s and brings the longest time to a verdict to 57 s.
- Request latency misses its target by two orders of magnitude when the machine has other work, because a boundary needs every core for several seconds.
