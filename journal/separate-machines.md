# Faults and ten times the load on separate machines

**Decision.** The directory is one log on five voters behind edges. The state is partitioned inside each node, and the log is not: see [Partitioning](#partitioning).
[Behind edges, with confirmation](#behind-edges-with-confirmation) has the first runs of that design, which missed ten times Woodvale's load, and [write-pipeline.md](write-pipeline.md) the later ones. The sections before those describe the first release.

Every node had its own AMD EPYC virtual machine, except the validators of the later runs at ten times the load and the aggregators of the later scaling runs. Traffic ran through tunnels that use the machine's cores (1.3 to 1.7 cores on a
busy replica), a first touch of a memory page took 10 µs, and the hypervisor withheld 0 to 48% of a machine's CPU time, changing from
minute to minute. Cluster figures are single runs. [first-release-figures.md](first-release-figures.md#separate-machines) has the release's final ones, and docs/performance.md today's.

## Faults at 80 ms between three sites

| Run | What happened | Result |
| --- | --- | --- |
| 1 | A replica exited 3 s after its full disk was freed, and my script did not restart it. The next fault then left one voter. The replica with the old disk needed 9 minutes to serve again | 69% completed; 3 `unverified` epochs, each while two voters were away. G5 failed, see below; the other checks passed |
| 2 | My script restored an old disk without a sync, so a later power loss emptied its `node.json`, and the replica refused to start. With another voter restarting, service stopped for 200 s until I deleted that file | 71% completed; 4 `unverified` epochs in that outage; every check passed |
| 3 | The same schedule, with the copy synced | 99.85% completed; no `unverified` epoch; every check passed |

No run had a conviction, a changed verdict or a lost saved write. In run 1 the checker was newer than the load generator, whose
history lacked `view_count`. The one failure of 21 that I read was an empty attestation at the same instant as a full one, which is how
the SDK splits many views and which the checker accepts only with that field.

| Bug found | Fix | Gain |
| --- | --- | --- |
| The exit above: the Raft log reported the error of a preallocation made while the disk was full | Try again when the segment is needed | The replica survived its full disk in runs 2 and 3 |
| Snapshots moved at 14 MB/s, one 2 MiB chunk per round trip. One took 81 s, the retained Raft log lasts about 55 s, and after a change of leader it started over | 8 MiB chunks, fetched one ahead | 22 to 27 MB/s |

Only the replica that exported a snapshot retained more log, so a change of leader could force another; retention.md has the later fix. One
failover at 80 ms took 4 s and five terms with the default 400 ms `election_timeout`.

## Fuzzing

| Round | Targets | Result |
| --- | --- | --- |
| 1 | 22, 10 minutes each, 2 workers | After 350 s, the scenario parser panicked inside goccy/go-yaml on a tagged scalar in place of a list. The shared YAML decoder now returns an error |
| 2, commit 7c10d9c | 31, 10 minutes each, 2 workers, 5 or 6 targets on 8 cores | No failure in 145.7 million executions; the slowest target had 270,000 |

Round 1 logged whole minutes without executions, which I took for the minimizing of inputs. Round 2 used `-fuzzminimizetime 1s`.

## Ten times the load: the write path

Every write passes through all 12 replicas, so I measured that path first. Each row adds to those above it.

| Limit, and how it showed | Change | Result |
| --- | --- | --- |
| Twelve replicas admitted 180,000 writes, more than the leader commits in the 2 s timeout, and resent each after 300 ms. The leader spent 4.5 cores on signatures, mostly of copies | Admit about 20,000 writes in the whole cluster; do not resend while writes of that age still commit | Preload from about 5,000 to 34,000 writes/s |
| The generator kept 100,000 writes in flight, and replicas decoded and refused them again and again | Divide the preload's concurrency among the shards | No refusals, the same rate |
| Under the full load, each refused call went to all 12 replicas: 3 million refusals per replica in 23 s | The SDK tries one spare node after a 429 | 0.4 million in 20 s; no more throughput |
| The leader sent 228 MB/s | One read replica in three relays appends | 92 MB/s in a run with the same write rate and somewhat fewer reads; no more throughput |
| The serial apply loop took about 20 µs a write | Prefetching, then parallel preparation (table below) | Followers' loops from 82% to 50% busy; the leader's now lagged by 1 s |
| The leader verified every write, 1.2 cores | A neighbor verifies, from 3 read replicas on. `GOGC=400` and quieter machines came with it | 600,000 operations/s for 5 s at 20,000 writes/s; the apply loop saturated near 36,000 writes/s |
| The same loop | Commit to Pebble while the next batch is staged; smaller shares of reads per worker | 10 million keys loaded at 50,000 writes/s; the loop was 31 to 46% busy under the full load |
| 985,000 attestations at one boundary took about 32 s on one group | Two groups, and attestation on the SDK's schedule | Not measured alone |
| Three replicas of one core collapsed as in the first row | Admit fewer writes on fewer than 8 cores | 100,000 keys in 11 s instead of 43 s |

`BenchmarkServer/write/batch=400` in `internal/directory`, 1,000,000 keys, 8 cores, alternating, twice on each of three machines:

| Version | Wall time per write | CPU per write |
| --- | --- | --- |
| Before | 12.5 to 18.8 µs | 20 to 29 µs |
| Prefetch trie paths, 32 in step | 14.0 to 19.7 µs | 20 to 29 µs |
| Also hash and look up on several cores, keep the updated leaf, and update the trie in parallel from 256 writes | 9.7 to 13.2 µs | 22 to 29 µs |
| Also commit in the background (5 runs) | 6.2 to 8.2 µs | 23 to 30 µs |

**Wrong guesses.** I expected prefetching to halve the lookups; its gain is not resolved at this size, and I did not measure it for reads or
at 10 million keys. I took the leader's uplink for the limit, but the relays alone raised no throughput.

At `ce8400c` the cluster held 320,000 operations/s and fell behind at 480,000. Once behind, it completed 240,000 to 410,000 and did not catch up.
The full scenario gave 341,000/s, 65% completed, a read p99 of 30 s and a boundary of 32 s. Each replica refused 0.8 to 1.8 million calls.

## The collapse under overload

A refused call polled two replicas every 25 to 50 ms, and while no replica answered, each waiting call went to one more every 200 ms. The load
processes kept 57,000 writes in flight and the servers admit 20,000, so the refusals took the capacity that would have ended them.

One machine reproduces it: 6 servers on 3 cores, 8 shards, 33,000 operations/s, three times that from 5 to 15 s, and the leader killed at 26 s.
The servers are the same in all runs. Old and new SDK alternated, and other jobs shared the machine.

| SDK | Operations/s from 10 to 15 s | Worst 5 s with a backlog | Refusals | Backlog gone by |
| --- | --- | --- | --- | --- |
| Old | 22,700; 22,700; 55,300 | 17,100; 22,700; 41,100 | 7.9M; 2.4M; 1.0M | not in 40 s; not in 40 s; 40 s |
| New | 56,800; 77,400; 91,700 | 56,800; 77,400; 91,700 | 16,900; 8,300; 4,100 | 30 s; 20 s; 20 s |

The new SDK has three changes, measured only together here:

| Change | Reason |
| --- | --- |
| A process's limit of concurrent calls drops to those in flight at a refusal, and grows by one per 8 answers. The rest wait in order | That is a retry budget of an eighth without a timer. In the regression test, 1,600 reads cause 230 to 790 refusals instead of 17,161 |
| At most 256 calls of a process fail over at once | An election no longer copies every waiting call |
| Runs of up to 32 calls go to the least loaded replica | A stalled replica stops receiving, and a run shares its packets |

My first version passed its test, but refused 3,142 calls under the race detector: a refusal that came after the hedge timer was retried inside
the failover, outside the limit. An overload now ends the failover, and the backoff after one is exponential.
Not built, because the refusals are now too few to matter: refusing before decoding, and shedding by queue age.

## Ten times the load: the latency

All runs offer 640,000 operations/s. The first three have 1,000,000 keys, last 45 to 70 s, and were not checked. Each had other machines or other settings, and main
gained CPU work of others in between, so the rows do not measure single changes.

| Run | Operations/s by 5 s | Read p99 by 5 s, median shard | What it showed |
| --- | --- | --- | --- |
| 12 replicas, 20 shards, the new SDK | 534,000 to 749,000 | 217 ms to over 1 s | It catches up. The apply loop was 90% busy: 55% in `Sequence`, 27% waiting for proofs. Shards were 75 to 90% busy |
| 28 shards, proofs overlap the next batch | 562,000 to 720,000 | 303 ms to over 1 s | No gain visible. Every 15 to 30 s the leader's rounds nearly stopped for half a second |
| 18 replicas, 10 ms tick, CUBIC | 579,000 to 700,000 | 142 to 912 ms | The same stalls |
| 12 replicas, 10,000,000 keys, memory touched beforehand, a faster `Sequence`, 160 s | 633,000 to 643,000 | 103 to 263 ms; 743 at the kill | All checks pass. Read p50 50 ms, p99 339 ms. One replica took 185 ms per read and still got 2.7% of the reads |
| The SDK weighs replicas by the square of their latency, 150 s | 632,000 to 650,000 | 85 to 377 ms, median 108 against 185 before; 872 at the kill | Same machines. No replica above 53 ms. Read p50 51 ms, p99 656 ms. The audit fell behind, see below. All checks pass |
| The same with larger validator machines and 60 s of rest after the preload | 628,000 to 653,000 | 87 to 309 ms; 944 at the kill | All checks pass. Read p50 80 ms, p99 715 ms. Every replica took 80 ms until the slow leader was killed, and 41 to 46 ms afterwards |

The p99 of a whole run is worse in the last two rows than in the fourth. The election delays close to 1% of the reads, so a small change in its backlog
moves that figure far; I did not establish why the backlog lasted longer. Not tried: handing the lead to the fastest voter, and a shorter `election_timeout`.

**The audit fell behind once.** In the fifth run the preload wrote 74,000 keys/s, and the load began 20 s after it with epochs 2 to 4 undecided. They stayed so for another 98 s.
Meanwhile the validators sent 20 to 80 MB/s per machine, apparently to the shards, instead of 4. Their four machines of 2 cores saturated, and the ledger made a third of its blocks.
A boundary took 42 s with 54,000 failed attestations, the slowest verdict 177 s, and `saved` 88 s at p99. No epoch was `unverified`, and the stale read was convicted in 11.8 s.
My reading is that the aggregators replayed more slowly than the preload wrote, and that each shard kept fetching a contract state that grew with the open views. That run did not record the
replay lag, so this is unconfirmed. The fourth run showed the same traffic during its preload and recovered in its 100 s of rest. In the sixth the preload wrote 53,000 keys/s and the replay kept up.

**The stalls.** They fell in the same 5 s as compactions, so I blamed Pebble. Replicas with one compaction at a time, or with paced deletions, stalled as often.
With timers around each stage and `gctrace`, the two long series of slow rounds each ended at a collection, and a goroutine that only sleeps was never late.
My reading: the heap was growing with the retained Raft log, so the allocations before each collection touched new memory, at 10 µs a page on these machines. After a preload of 10,000,000 keys
the log has reached its limit. The later runs also fill the page cache once, by reading a sparse file.

**Three switches in one run.** Machines differ more than the changes do, so in the fourth run all replicas switched three settings by the clock, every 5 s, through all 8 combinations three times.

| Setting | Mean time from submission to answer, off; on | Decision |
| --- | --- | --- |
| Proofs of a large batch overlap the next batch's checks | 45.5; 40.7 ms, lower in 10 of 12 pairs | Kept |
| Every voter broadcasts its roots, so that nobody waits for the leader's apply loop | 43.8; 42.4 ms, lower in 7 of 12 pairs | Dropped |
| A tick of 10 ms instead of 6 | 41.5; 44.7 ms | The default stays |

## Read scaling

Replicas on one-core machines gave no result: the tunnel took as much CPU as the server. With `GOMAXPROCS=1` on four-core machines, 6 and 12 replicas reached 77% and 79.7% of linear,
and 79% and 68% with hot keys. That compared different machines, whose speed differs up to twofold. The runs below use the same 12 machines each time, as four, two or one
cluster, with each server pinned to one core.

| Clusters | Reads/s in all, Zipf; hot keys | Leader's rounds/s | |
| --- | --- | --- | --- |
| 4 of 3 | 993,000; 1,022,000 | 38 to 53 | Each cluster: 206,000 to 290,000 |
| 1 of 12 | 649,000; 911,000 | 47 to 50 | The leader has the lowest latency, so it got twice the reads and saturated. The others waited for its rounds at 50 to 80% CPU. Offered 110,000 per replica instead of 125,000; not checked |
| 1 of 12; a late leader admits 1,024 keys | 1,010,000; 953,000 | 96 | It refuses 90,000 reads/s, within the SDK's budget |
| 2 of 6, likewise | 860,000; 882,000 | 99 to 110 | |

The rule needs read replicas, so the clusters of 3 run without it. Their followers were 60 to 80% busy, about as in the last two rows. Whether it would raise that baseline is not measured.

## A false alarm from clocks

The first check of the full load reported 85 stale reads under `--clock-tolerance 50ms`. The one that it printed missed by 50.4 ms. Timing UDP
echoes showed that the load machines' clocks spanned 119 ms, and its two clients were on the two extreme machines. I corrected each history's
`origin_unix_ns` by the measured offset and kept the tolerance. Every check then passed.

## Power loss after the last speed changes

The passing fault run predates the background database commit, which starts at 96 writes in a batch. So power loss was repeated at `ce8400c` with 18,000 writes
and 8,000 reads a second for 100 s, on 12 machines in one site with 4 validators. It hit each server in turn, an aggregator, a validator, then all three servers
at once and all four aggregators at once. Every check passed in the one run: 2,600,000 of 2,600,000 operations completed, 1,900,200 writes were saved and read back, and
4 of 4 epochs were `consistent`.

## Ten times the load without the vectorized code

The AVX-512 signature and hash code was removed after the runs above (aggregator-cpu.md), so the run was repeated once at `2da4a9c`, on other machines, with no replay lag at the start.
It completed 93.6% and fell behind: boundaries took 12 to 44 s and the slowest verdict 171 s. Aggregators used 25.6 cores and validators 9.1. A control run of `93e98c6` on the
same machines, unchecked and with one of 28 shards missing, used 17.5 and 2.3 and shed 233,000 operations against 6.1 million. So the cluster has no slack at this load, and
the removal probably costs real capacity; two runs do not separate that from the machines. Next: a third aggregator group, and a limit on the direct attestations that clients
post when aggregators are late, which is the likely source of the validators' CPU and of 29.7 ledger writes/s.

The stale read was convicted, but its evidence had version 1 on both sides, so the `cheats` check failed. The guess, not confirmed, is that `differenceTimeoutMillis` expired before the lagging replay reached the revocation.

## The leader's uplink

I had blamed the collapse above on CPU. The samples of that run say otherwise: 7 of 12 replicas lagged by 1 to 3 s while they were 80% idle, and each received 8 MB/s. The leader sent 287 MB/s, most of it
responses, over about 39 connections, so 8 MB/s was one connection's fair share. The writes needed 13 MB/s. Lagging replicas lost their relay and their clients, and both went to the leader.

One machine reproduces it with a network namespace per node and each server's uplink shaped to 400 Mbit/s: 12 replicas, 20 shards, values of 4 KiB, 42,000 reads and 600 writes a second, and
from 5 to 10 s 1.5 times the reads and twice the writes. The first three rows alternated while other jobs kept the load average at up to 80. Each row adds to those above it.

| Build | Operations/s from 30 to 35 s |
| --- | --- |
| Before | 0; 0; 0 |
| A window of 2 MiB of unapplied writes on the leader, which also drops copies; a write's hedge delay follows the write latency | 2,781; 13,640; 90 |
| A leader with 5 peers and heavy writes refuses requests, decided every 250 ms | 41,471; 42,604; 22,994 |
| The refusal lasts 2 s. One run, at a higher scheduling priority, so not comparable | 42,606, with a p99 of 34 ms |

In the third run of the third row, the leader took requests again in the gaps between its batches; hence the last row. A preload of 10,000 such values separates the first two changes, in one run each:
it made no progress before, took 52.7 s with the window, and 32.6 s with the hedge delay too. The uplink would allow about 10 s.

Three servers collapse as well, and have no peers to spare. With 16,000 reads a second, doubled for 5 s, and one run each, these are the operations/s from 20 to 35 s:

| Build | Operations/s | Decision |
| --- | --- | --- |
| The changes above | 1,951 to 3,390 | |
| A leader whose writes take over 250 ms to commit admits 1,024 keys | 13,319 to 14,217, with the uplinks 90% full. The backlog does not drain | Kept |
| A stream that has been sending for 250 ms refuses further reads | 13,059 to 14,668 | Dropped |

On separate machines, with the changes of [aggregator-overload.md](aggregator-overload.md) too, a trial with 2,000,000 keys (95 s, unchecked) and then the full scenario at `6470612` both carried the load.
The leader sent 90 MB/s in the trial. These runs do not separate the changes from each other or from the machines. In the full run the stale read was checked by the shard that served it;
the merged history showed no violation for G2 to time, and I did not establish why.

## Behind edges, with confirmation

Machines had 8 cores, and the validators' 4. A round trip took at least 2 ms. Each row is one run with five voters, checked as in [independent-check.md](independent-check.md#with-confirmation-and-edges) unless it says otherwise.
All but the first had `cache_bytes` 6 GiB, `raft_log_bytes` 2 GiB, `GOGC=200` and CUBIC. The 12 replicas were not run again, so the first release's 632,500 operations/s come from other machines.

| Run, commit | Offered per second; keys | Nodes | Result |
| --- | --- | --- | --- |
| 1, `5f3eacb` | 60,000 reads and 4,000 writes from 108,000 independent clients; 1,000,000 | 8 edges, 1 group | All completed. Between faults, read p50 about 44 ms and p99 80 ms, on 17.4 cores: edges 9.9, servers 3.7, aggregators 3.3 |
| 2, `5f3eacb` | 600,000 and 40,000 on shared streams; 10,000,000 | 10 edges, 2 groups | **About 500,000 a second**, of which 30,000 were writes; 87.5% completed, all confirmed, with a p50 of 12 s in the generator's queue. 9,400 per core. A boundary of 1,000,000 took 3.6 to 5.1 s. Slowest verdict 45 s |
| 3, `a12cf4d` | 600,000 reads, with 4,000, 20,000 and then 40,000 writes; 2,000,000 | The same, with `min_write_rate` 200,000 | With 4,000 writes it kept up, at 16,800 per core, read p50 63 ms and p99 1.9 s from one stall. From 20,000 on it fell behind |
| 4, `a12cf4d` | 600,000 and 4,000 from 1,000,000 independent clients; 1,000,000 | 72 edges on 36 machines, 2 groups | The edges held 1,017,000 connections, but served **230,000 a second** from the start, and 38,000 after an aggregator was killed. Aborted and not checked |
| 5, `a12cf4d` | Release day on shared streams: 600,000 reads, then 1,800,000 for 40 s with 80% on 5 keys and an edge killed; 4,000 writes; 1,000,000 | 31 edges, 1 group | Read p50 46 ms and p99 108 ms for the first 10 s. **At most 1,350,000 a second**, and under 100,000 at each boundary; 66% completed. Slowest verdict **86 s** |
| 6, `a12cf4d` | 60,000 and 4,000; 10,000,000 | No edges, 1 group | A killed replica was ready 19.2 s after its start, and an aggregator 11.4 s; in run 2 an aggregator took 22.9 s. Not checked |

### The time of one read

These are the means of the nodes' own timers. The link's time is the edge's batch less the two server stages.

| Stage, ms | Run 1 | Run 3, 4,000 writes/s | Run 3, 18,500 writes/s | Run 2, 30,000 writes/s |
| --- | --- | --- | --- | --- |
| Server: submission to signed tick | 13 | 18 | 29 | 44 |
| Server: waiting for cosignatures | 10 | 10 | 36 | 35 |
| of which one aggregator's replay and sync | 2.6 | 4 | 34 | 36 |
| Edge to server and back, and building the proofs | 9 | 17 | 20 | 21 |
| Client to edge and back, the edge's tick, and verification (from the p50) | 12 | | | |

Ten times the reads add 13 ms. The writes add the rest, because a read waits for the whole batch of writes before its tick, first on the server and then on the aggregators.

### The bottlenecks

**Writes.** The preload of 10,000,000 new keys ran at 32,000 a second with the default backpressure. With `min_write_rate` 200,000 it averaged 39,000, and 46,000 over 90 s; that run also had no edges and a later commit.
Servers used 3 to 4 of 8 cores and aggregators 3 to 5, so the limit is the latency of the stages and not CPU. Backpressure allows about 100 ms of writes between proposal and replay, and that path took longer.
The cost of widening it was not measured; a confirmation is held for only 250 ms. At `5f3eacb` the lead also moved over 20 times under this load; at `a12cf4d` it stayed in run 3.
In run 2 a read spent 100 ms at the edge. The generators then had their limit of calls in flight with idle cores, so a part of the miss may be theirs.

**Handshakes.** A client without a confirmation, or whose relayed request fails, connects to the aggregators. One aggregator completed 4,000 to 6,000 handshakes a second on 6 busy cores, tunnel included.
In run 4 the wait for cosignatures averaged 69 ms, clients kept arriving at the aggregators at 5,900 handshakes a second, and the network's tunnels to those machines stopped answering. What started that is not established.

**Attestations.** Run 5 gave one group 1,080,000 attestations within a few seconds, which was my error in sizing; two groups carried them in run 2. Reads on the shared connections nearly stopped meanwhile,
although the edges' batches averaged under 60 ms. Why they did is not established; it did not recur with three groups. The limit of 1,350,000 was [the generator's](write-pipeline.md#wrong-guesses).

**One key** took 2,200 writes a second at any offered rate from 3,000 to 24,000 (`b58bd3f`): one request of 128 per confirmed round trip.

## Partitioning

**Built:** each node updates 16 partitions of the state in parallel ([write-ceiling.md](write-ceiling.md)), and signature checks, lookups and proofs run beside the apply loop ([write-pipeline.md](write-pipeline.md)).
That raised one log from 32,000 confirmed writes a second to 74,000, or 87,000 at best. The target was 100,000.

**Not built:** partitions of the log. On these machines they become necessary at about 75,000 writes a second without reads, where the apply loop and the leader's link are both full.
Beside 600,000 reads a second, 40,000 writes were carried and more were not tried. Partitions would not shorten a read, which waits for [stages in series](write-pipeline.md#the-time-of-one-read). The design:

| Part | Design |
| --- | --- |
| State | The first bits of a key's hash select one of P partitions. Each is a subtree of today's trie, with its own log, voters and aggregator processes |
| One view per client | A root log has only ticks. Each tick has the nonces of the reads and the root of a tree over the P heads. Views, attestations, commitments and verdicts refer to that log alone |
| A read | Its proof grows by log P hashes, from the partition's head to the tick |
| A write | Its receipt waits for the first tick that includes its partition's head, so real-time order across keys is that of the ticks |
| Registrations | They are entries of the root log, and a partition's batch names the tick whose registrations it used |
| Cosigning | Each operator's aggregator cosigns a tick once its own P processes have replayed those heads |
| Evidence | A partition head that does not extend the previous tick's is a new kind |

It adds one Raft round to every operation, makes every read wait for the slowest partition, and needs a new entry format, so a successor log and new clients.
Independent logs per partition were rejected, because a client would need a view and an attestation for each.
