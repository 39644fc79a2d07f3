# The pipeline at ten times the load

**Decision.** The directory stays one log. Signature checks, the encoding of proofs and the aggregators' intake run beside the path from a tick to its confirmation, and the leader spreads writes evenly over the ticks.
Five voters and three read replicas behind edges then carry 640,000 confirmed operations a second on shared connections, with default settings.
They miss the targets for latency, CPU, boundaries and restarts, and a run with a million independent clients collapsed: see [Final runs](#final-runs).

**Problem.** With confirmation, five voters carried about 500,000 operations a second and 32,000 writes, with idle cores ([separate-machines.md](separate-machines.md#behind-edges-with-confirmation)).

Servers, aggregators and load processes had virtual machines of 8 cores, and edges of 3 or 4. A loaded round trip took 2 to 4 ms, a tunnel carried at most about 260 MB/s, and the hosts withheld up to 3.5 of one machine's cores.
TCP used CUBIC. Every row below is one run, and each pair of rows with a new number had other machines.

## Trials

All offered 600,000 reads and 40,000 writes a second to five voters. Trials 1 to 3 had timers around each stage, and switched settings by the clock every 5 s. They were not checked.

| Trial, commit | Keys; edges; groups | Operations/s by 5 s | Measured limit | Change that followed |
| --- | --- | --- | --- | --- |
| 1a, `aa198c4` | 5,120,000; 8; 1 | 173,000 to 240,000 | Reads waited 250 ms for the followers' apply loop. Proofs took 4.5 ms of each 6, and 61% of their CPU was cache misses | A larger default cache; lookups on several cores |
| 1b, with a 6 GiB cache | 1,280,000; 8; 1 | 227,000 to 396,000 | Every batch of an edge repeated up to 8,192 leaf hashes, 23% of its CPU. An aggregator took 21 ms per page with writes alone, and 100 ms at a boundary | Hashes by tick ([edges.md](edges.md)); the commit log ([write-ceiling.md](write-ceiling.md)) |
| 2, `615b318` | 5,120,000; 16; 1 | 274,000 to 487,000 | The apply loop again: 4.5 ms in `Sequence`, of which 1.4 waited for the previous proofs and 0.65 were a file write | The next batch waits only for lookups; the write moved to the background |
| 3, `b9b965e` | 2,560,000; 16; 2 | 513,000 to 695,000; p50 68 ms when it kept up | Submissions missed their round. One aggregator fell 234 ms behind at a boundary. The generator allowed only 100 ms in flight | The round waits a whole tick; the stream precedes the intake |
| 4, `85dc4c3` | 10,000,000; 16; 2 | 487,000 to 715,000, with writes shed | Followers took 140 to 210 ms from submission to signature. The cache of 3 GiB held five sixths of the records, without the most popular ones | 5.2 GiB of cache and three read replicas, together |

### Each change by itself

The first four rows are from the preload of trial 1a, at 38,000 to 44,000 writes a second, in consecutive intervals of 5 s. Each adds to those above it.

| Change | Read, submission to signature | Leader's cores | Largest batch, writes |
| --- | --- | --- | --- |
| Before | 32.5 ms | 4.1 | 3,072 |
| Both signature checks beside the rounds | 25.4 ms | 3.0 | 3,328 |
| A neighbor makes the second check | 21.4 ms | 2.0 | 2,816 |
| Writes spread over the ticks | 21.6 ms | 2.6 | 1,280 |
| The leader of five voters sheds its clients | 18.1 ms | 1.9 | 1,280 |

At saturation the same four settings gave 47,000, 54,000, 53,000 and 61,000 writes a second. Spreading cut the time from proposal to apply from 34 to 17 ms, and the largest batch from 5,504 to 1,536.

| Other change | Gain |
| --- | --- |
| The leader sheds its clients, under the full load | It sent 90 to 104 MB/s instead of 183 to 228. In trial 1a the lead had moved five times |
| A window of 50 ms of replay instead of 100 | The same ceiling: 69,000 to 77,000 against 69,000 to 75,000 writes a second, alternating |
| 256 MiB between collections | An edge collected 0.2 times a second instead of 6.9; it also allocated a fifth as much by then |
| The next batch waits only for lookups | That wait fell from 1.2 to 1.6 ms at 450,000 reads to 0.7 to 0.8 ms at 600,000, on other machines |
| The intake yields to the stream | At a boundary a page took 17 ms instead of 70, with two groups instead of one, so not alone |
| The round waits a whole tick; no fetch beside a saturated stream; joined batches of attestations | Not measured alone |
| The SDK wakes only the calls that fit a key's next request | One key took 4,142 and 4,326 writes a second instead of 3,271 and 3,379 on one machine, and the publisher 0.6 cores instead of 1.5 |
| Ticks of 3 or 4 ms | **Worse**: a batch has about 1.5 ms of fixed cost, so at 4 ms the apply loop was 75 to 100% busy instead of 60%. The default stays |

### Wrong guesses

- I capped the default cache at 3 GiB, because Zipf's law should make a miss rare. But the preload writes the keys in order of popularity, so first-in, first-out eviction removed the popular ones.
- Touching the machines' memory once did nothing, because they return freed memory to the host. A file write ran at 210 MB/s, and at 2,500 MB/s after the page cache had been filled. Trial 3 and all later runs fill it first.
- The earlier release day stopped at 1,350,000 reads a second because the generator sized its calls in flight by the steady rate: 60,000 calls of 45 ms.
- I blamed the first group for slow boundaries. The queue of 10,000 to 23,000 attestations was in the second, which fetches the log, is always about 100 ms behind, and so verified on one core.

## The time of one read

These are means from trial 3 while it kept up, with the clients' p50 at 68 ms. A write takes the same path, and 7 ms more for its two signature checks.

| Stage | ms |
| --- | --- |
| Client to edge and back, the edge's tick, and verification (the remainder) | 11 |
| Edge to server and back, with the proofs | 12.5 |
| Admission | 1.1 |
| Waiting for the round, and its poll | 7 |
| Raft commit | 7 |
| The leader's apply | 2.9 |
| The followers' roots, for the signature | 6 |
| The aggregators' replay and sync | 13.5 |
| Messages between those stages | 6.5 |

No stage exceeds a fifth. The path has about seven round trips, two ticks of 5 ms, and three applications of the same batch in series: leader, follower, aggregator. A p50 of 25 ms needs fewer of them, which is a change of the protocol.

## Final runs

All had default settings, five voters, three read replicas, and seven validators on one machine. **Each load ran once, after one preload**, so the three periods of a run are not independent runs.
The budget for machines allowed no more, and only 2,560,000 keys in the last two.

### Shared connections

`c5e6334`, 10,000,000 keys, 16 edges, two groups, 24 load machines. In each period of 75 s the leader and one aggregator were killed and restarted.
All 144,000,000 operations completed, confirmed and audited, and `tallyrod check` passed. The longest gap between reads was 111 ms.

| Figure | Target | Periods 1, 2, 3 | Measured bottleneck |
| --- | --- | --- | --- |
| Read p50, ms | 25 | **107, 114, 99** | About 70 without a fault or boundary, as above. Boundaries lasted 57% of the run, and during one the wait for cosignatures rose from 15 ms to 26 to 71 |
| Read p99, ms | 80 | **1,067, 1,464, 469** | About 140 without a fault or boundary. From 60 to 100 s one load machine was saturated and started its calls up to 3.4 s late; the other 23 had a median p99 of 232 to 297 |
| Write p50 and p99, ms | | 112, 121, 103 and 729, 1,614, 381 | [The slowest](#the-slowest-write) took 23 s |
| Audited operations/s per core | 20,000 | **9,700** over all | Aggregators 29.8 cores, servers 21.4, edges 14.6. Eight aggregators each verify and replay every write, and eight replicas apply it. Signatures are the largest item of both |
| A boundary of 1,000,000 to 1,100,000, s | 4 | **16.0 to 22.9**, seven times | The second group verified on one core. `227546f` corrects that, and only the next run includes it |
| A restarted replica serves, s | 15 | 14.6, **32.8, 23.6** | It was ready after 12.5, 29.9 and 20.9 s. Catching up gains only about 55,000 entries a second on the growing log |
| A restarted aggregator is current, s | 15 | **23.5, 22.3, 54.8** | The same; ready after 21.1, 17.4 and 29.1 s |
| Operation to verdict, s | 60 | p99 57.6, slowest **65.5** | Presumably the slow boundaries |

### Release day

`8c8fb8b`, 34 edges, three groups, 42 load machines, shared connections. The 40,000 writes a second continued through three bursts of 1,800,000 reads a second for 40 s, 80% of them on five keys. An edge was killed in each burst.
`tallyrod check` passed on 252,218,048 operations, all confirmed and audited, at 19,100 a second and core.

| Figure | Target | Bursts 1, 2, 3 |
| --- | --- | --- |
| Reads completed, all confirmed | 99.9% | 100%, **99.64%, 99.55%** |
| Read p50, ms | | 91, 94, 85 |
| Read p99, ms | 150 | **Over 4,000** in each, and 12,000 over all |
| Operation to verdict, s | 60 | p99.9 45.8, slowest **64.9** |
| Before the first burst, at 640,000 a second: read p50 and p99, ms | | 62 and 152 |
| Six boundaries, s | 4 | 2.9 to 6.2 at the median load machine, **9.4 to 11.7** at the slowest |

**The load machines were the limit.** An edge's batch averaged 45 to 70 ms inside and outside the bursts, except for 100 ms when the lead moved once. In the first burst 8 of the 42 machines were saturated and queued their calls for seconds.
One of them shed all 581,851 missing reads, and another timed out 191 writes. The slowest receipt took 69 s. Between boundaries the three with the most idle CPU saw a p99 of 134 to 147 ms, and the median one about 200. During a boundary most were saturated.

### Independent clients

`8c8fb8b`, 1,008,000 clients on their own TLS connections, 72 edges, two groups, 62 load machines. **It collapsed before the first fault**: 449,000 operations a second in the first 5 s, then 160,000, 83,000 and 50,000.
I stopped it after 30 s, so it has no checked history. In the first 5 s:

- The load machines used 281 cores, 625 µs per operation, and had only 1 to 2 of their 8 idle. At that cost, 640,000 would have filled them.
- The host withheld 3.2 cores from one replica, which answered in 1.4 s. An edge's batch averaged 215 ms, although the edges used 58 of their 250 cores.
- Clients went past the edges. Every server made about 1,050 full handshakes a second, and an aggregator of the first group 890, besides 3,200 datagram key exchanges.

Then a boundary came. The extra connections exhausted the limit of 20,000 descriptors per load process, of which its clients need 16,300, so that calls failed locally with "too many open files".
The run does not separate these causes, and does not show whether real clients would recover. See [The collapse on one machine](#the-collapse-on-one-machine).

### The write ceiling

Two preloads of 10,000,000 new keys, with confirmation, took 135.8 s (five voters, `85dc4c3`) and 134.4 s (eight replicas, `c5e6334`): **74,000 a second**, against 32,000 before and a target of 100,000.
After the publishers' first requests they ran at 70,000 to 84,000 and at 82,000 to 87,000. Two limits meet there: a replica's apply loop takes 9 to 10 µs per write, and the leader sends 230 to 262 MB/s, all that its tunnel carries.

### Voters or replicas

| Servers | Keys | Result at 640,000 offered |
| --- | --- | --- |
| 12 replicas, no edges, no confirmation (the first release, other machines) | 10,000,000 | 630,000 a second, 11,900 per core, p50 35 ms |
| Five voters, 16 edges (trial 3) | 2,560,000 | About 620,000, 11,100 per core, with nothing to spare for a failure |
| Five voters, 16 edges (trial 4) | 10,000,000 | Fell behind, with a cache that was too small |
| Five voters, three replicas, 16 edges | 10,000,000 | 640,000 through six kills, 9,700 per core |

Twelve replicas with confirmation were not run, nor five voters with the final cache.

## The collapse on one machine

**It is not fixed.** One slow replica does not cause it. Load processes near saturation do, and so can a stall of 2 s, after which the clients' extra connections keep the nodes or the load processes saturated.

12,000 independent clients offered 7,680 operations a second, in the proportions of `woodvale-10x-phones.yaml`. Five servers shared 2 cores, four edges 2, four aggregators 1, the validators 1, and four load processes 8.
Without a fault these used about 1.4, 1.1, 0.7, 0.1 and 2 to 3 cores, with 400 handshakes a second at the edges and 1.05 sockets per client.
Other work kept the machine's load average between 40 and 175, at a lower priority. **Each result is one run, some faults shared a run, and no history was drained or checked.** "Later" is `d40733f` unless stated.
Nodes were slowed with SIGSTOP and SIGCONT. Recovery is the time from the end of the cause until every read takes under 1 s.

| Cause | `8c8fb8b` | Later |
| --- | --- | --- |
| One replica stopped for 1.4 of every 1.5 s | No loss, no extra handshake | The same, twice; also when it ran 4 ms in 154 |
| Load processes on 3 cores for 8 s | No loss | No loss, also on 2 cores |
| Load processes on 3 cores for 54 s | **Fell behind after 1 s**, before any fault | **Fell to 3,100 a second at the first boundary**, while an edge's batch took 17 to 53 ms |
| The same runs, after a stall and with 8 cores again | Down to 450 a second; no recovery in 25 s | 3,200 to 6,500 a second; recovery in 20 s |
| All servers stopped for 2 s | Recovery in 10 s; 3.4 sockets per client | 4 and 4 s; 1.8 and 2.0 sockets; 11 s with load processes on 4 cores |
| The same, with 1.23 descriptors per client as in the large run | Not run | 2 s, and one operation of 384,000 failed |
| All edges stopped for 1.4 of every 2.1 s, for 10 s | **About 100 a second**; another test shared 4 of the load cores | At least 4,600 a second; recovery in 5 s; 2.0 sockets; 1,000 handshakes a second at the servers |

The limit on descriptors is therefore no cause. It prevented extra connections, and recovery was faster with it.

### Without a bound on the calls in flight

The generator admits 6,000 reads at once, and real clients have no such bound. A burst of 1 ms at the end of the scenario removed it. All servers were stopped for 2 s, and the edges were slowed 22 s later.

| Commit | After the stall | Most sockets per client in those 22 s | Afterwards |
| --- | --- | --- | --- |
| `8c8fb8b` | **About 2,000 a second, no recovery** | 6.6 | Under 700 a second |
| `d40733f` | Recovery in 6 s | 3.2 | Recovery in 1 s; every operation completed |
| `5d2a1c9` | Recovery in 15 s | 3.7 | Recovery in 4 s, then **a collapse at the next boundary** |
| `5d2a1c9` | **2,600 to 5,100 a second, no recovery** | 6.5 | No recovery |
| `5d2a1c9`; half of the clients, one core each for servers and edges, 10 for the load | **No recovery in 62 s**; 36% of the run's operations completed | 7.9 | Servers and edges stayed saturated; the load processes used 5 to 6 cores |

No commit between the two later ones changes the routing of calls, so the differences are probably those of the machine.

- A read that has waited 1 s goes to the second edge, and then to one more server each second. A pipelined call opens another connection to the same edge sooner. The client has a ticket for only one node.
  In the fourth run the edges made up to 2,100 handshakes a second and the servers 1,100, and they held 42,000 and 20,000 connections. Nothing slows these hedges while all nodes are slow.
- At the boundary of the third run the aggregators' core was saturated, and clients turned from the relay to the aggregators. The load processes opened 31,000 more sockets and spent 7.7 of their 8 cores in the kernel.
  That suggests an exhausted range of UDP ports, which real clients do not share. It was not profiled.

**The hedges are the bottleneck.** I repeated the stall of the last row with `edgeHedgeMargin` and the margin in `pipelineMargin` at 8 s. It recovered in 3 s, with at most 1.3 sockets per client, and every operation completed.
That change was not kept: a paused edge would cost its clients 8 s, and a longer stall would presumably collapse as before.
Not tried: a delay that grows with each hedge of a client, and an edge that tells its clients that it is waiting for the servers.

### The slowest write

The write of 23 s started only 1.2 s late and succeeded, although its timeout was 10 s. So it did not wait in the key's queue or at a server.
The call that reported a state to `OnWriteState` went on reporting for as long as concurrent calls added events, regardless of its context. Since `0a3e8ae` it reports one batch, and a goroutine reports the rest.

One client had 1,000 concurrent writers and a callback of 100 µs, for 12 s on 4 busy cores. The first pair shared them with a load run that collapsed during its second half.

| Figure | Before | After |
| --- | --- | --- |
| Slowest write, s | 17.1, 21.3, 18.7 | 6.6, 1.3, 1.2 |
| p99, s | 1.9, 0.8, 1.4 | 5.1, 0.8, 0.6 |
| Failed writes | 2, 3, 0 | 0, 0, 0 |
| Writes/s | 1,319, 3,354, 3,826 | 505, 3,309, 3,979 |

The large runs have no stack dump, so this cause is inferred for them.
