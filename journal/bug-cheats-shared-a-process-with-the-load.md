# The cheats shared a process with 4,000 sessions

**Found by** the full-size runs of [time-budget.md](time-budget.md).

**Symptom.** The process that served the cheats ran out of descriptors for one of them. Its victims also competed for cores with sessions that all dial after the first conviction, so the times to conviction partly measured the load generator.

**Cause.** Only shard 0 can serve cheats, and it had a full share of the traffic.

**Fix.** If several shards run a scenario with cheats, the first has no traffic, and the others divide it. Every shard derives that from the scenario, so no flag can disagree. `simulate` starts one more process if it needs several anyway, or has 2,000 independent clients online.

**Not separated:** `simulate` on shared connections, and light loads. Their clients have no dials to compete with. A second process passes its history on as JSON, which would be about 9 GB for `woodvale.yaml`. `tallyrod load --shard` separates them too.

A cheat can write a key that another shard owns, and each reads it back after its own drain. G1 therefore ignores a read-back by another shard that preceded the end of the write.

**Cost.** One more process. With it, `simulate --cpu-profiles` has the cheats in its profile of the clients, and not the traffic.

**Tests.** `TestShardThatServesCheatsHasNoTraffic`. `TestLongEveryShardKeepsRunningAfterAConviction` now runs that arrangement.
