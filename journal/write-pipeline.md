# The pipeline at ten times the load

**Decision.** The directory stays one log. Signature checks, the encoding of proofs and the aggregators' intake run beside the path from a tick to its confirmation, and the leader spreads writes evenly over the ticks.
Five voters and three read replicas behind edges then carry 640,000 confirmed operations a second with default settings. They miss the targets for latency and for CPU.

**Problem.** With confirmation, five voters carried about 500,000 operations a second and 32,000 writes, with idle cores ([separate-machines.md](separate-machines.md#behind-edges-with-confirmation)).

Servers, aggregators and load processes had virtual machines of 8 cores, and edges of 4. A loaded round trip took 2 to 4 ms, a tunnel carried at most about 260 MB/s, and the hosts withheld up to 3.5 of one machine's cores.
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
