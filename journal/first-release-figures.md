# Figures of the first release

**Decision.** These runs are the starting point for later work, and no longer describe the product. [docs/performance.md](../docs/performance.md) has the current figures,
and the release's side-by-side, long-history and 100,000,000-key runs, which have not been repeated.

The release is `ec8cefd`. It had no confirmation and no edges, and the commands below refer to its scenario files. Its victims attest at once, so its conviction times omit the wait for the boundary
([online-victims.md](online-victims.md)). All its clients share connections.

Figures are from commit `6470612` on AMD EPYC virtual machines whose hosts have other tenants, unless a section says otherwise. Misses are bold.

## One machine

Woodvale is the example workload of `scenarios/woodvale.yaml`. It offers 64,000 operations/s from 300,000 clients, one per HTTP request over TLS, with 3 servers, 4 aggregators and the validators on the same 32 cores.
It has a fork of 3 to 6 blocks in every epoch and one stale read. Every client is the Go SDK and verifies every response. Latency runs from the scheduled send time.

The clients of one process share connections and **a cache of verified signatures**. The generator opens its connections before the load, uses three quarters of the cores and
schedules its own garbage collections. The scenario sets a 3 ms tick (the default is 6 ms) and gives the servers scheduling priority over the aggregators and clients. A boundary's attestations are all due at one instant.

```sh
tallyrod simulate scenarios/woodvale.yaml --validators 31 --finality quorum
```

Each column is one run of 10 minutes, which takes up to 27 GB of memory and 16 GB of disk. **All five miss the latency and boundary targets.** Their hosts were overloaded and withheld part of the CPU time.
The last run failed its `completion` check, and all other checks of all runs passed. The first column was run afterwards on another machine.

| Validators, finality | Target | 31, `quorum` | 7, `quorum` | 31, `depth` | 7, `depth` | 31, `quorum` |
| --- | --- | --- | --- | --- | --- | --- |
| CPU time withheld | | 9% | 5% | 9% | 15% | 39% |
| Completed, of 38,400,000 | 99.9% | all | all | all | all | **59%** |
| Audited; the rest were in abandoned sessions | | 38,297,231 | 38,305,216 | 38,312,143 | 38,307,788 | 22,608,555 |
| Stale read to final conviction, s | | 6.1 | 6.5 | 6.6 | 6.4 | 6.7 |
| Operation to final verdict, maximum, s | 60 | 51.0 | 51.0 | 52.4 | **72.0** | **75.7** |
| Read p50; p99, ms | p99 20 | 10.5; **97.5** | 11.9; **164** | 16.2; **847** | 31.7; **2,743** | 17,180; **37,447** |
| Write receipt p50; p99, ms | p99 30 | 12.5; **77.6** | 14.3; **115** | 18.9; **210** | 33.7; **275** | 215; **9,194** |
| Boundary of up to 110,000 attestations: median; slowest, s | 3 | **3.6**; **5.85** | **4.5; 6.4** | **5.7; 11.9** | **10.1; 12.0** | **17.0; 29.5** |
| Write to `saved`, p99, through forks, s | 17 | 13.5 | 14.1 | 14.1 | 13.4 | **18.9** |
| Ledger writes/s | 20 | 5.0 | 5.0 | 5.0 | 5.2 | 5.0 |
| CPU per operation: servers; aggregators; validators; clients, µs | | 72; 42; 14; 139 | 78; 45; 2.5; 159 | 80; 48; 15; 163 | 85; 50; 2.8; 177 | 107; 76; 39; 229 |
| Audited operations per second and core of the nodes | | 7,800 | 7,900 | 7,000 | 7,300 | 4,500 |

Hosts that withheld about 1% or less gave these, with 31 validators and `quorum`. Every check passed. `1acbd5d` is a slightly earlier commit.

| | 62 s | 62 s at `1acbd5d` | 10 minutes at `1acbd5d` |
| --- | --- | --- | --- |
| Read p99; write receipt p99, ms | 19.5; 22.4 | **23.8**; 25.9 | 19.7; 21.9 |
| Boundaries, s | **3.02**; 2.73 | **3.40**; 2.65 | first **3.33**; 18 more up to 2.84 |
| CPU per operation: servers; aggregators; validators; clients, µs | 58; 37; 11; 132 | 59; 43; 11; 130 | 60; 35; 11; 125 |
| Audited operations per second and core of the nodes | 9,200 | 8,600 | 9,300 |

The bottleneck is the simulated clients: they take 8 cores on average and saturate theirs during a boundary, so any CPU time that the host withholds becomes queueing.
Fewer allocations, huge pages and scheduling changes are in use; [the journal](woodvale-tuning.md) has what else was tried.

The `baseline` tag ran three times for 35 s on a quiet host, on another occasion, with 7 validators and its own 4 ms tick. Its short runs overstate its CPU somewhat.

| | `baseline` | Its median over the quiet 62 s run | Estimated roofline |
| --- | --- | --- | --- |
| Server CPU per operation | 100; 104; 104 µs | 1.8 | 33 µs, so 1.8 times that |
| Aggregator CPU per operation | 69; 70; 68 µs | 1.9 | 15 µs, so 2.5 times that |
| Client CPU per operation | 188; 189; 184 µs | 1.4 | |
| Read p50 | 15.8; 12.4; 11.7 ms | 1.7 | 5 ms, so 1.5 times that |
| Read p99 | 1,162; 679; 747 ms | 38 | |
| Boundary | 6.1; 5.8; 5.0 s | 2.0 | |

### One client

`go test ./protocol -run '^$' -bench VerifyRead`, three runs:

| Decoding and verifying one read | CPU |
| --- | --- |
| Without a cache: three signatures | 104 to 113 µs |
| Every signature cached | 9.3 to 9.8 µs |

A read takes one round trip and has about 1,780 bytes of proof (target: 2 KB), or **2,131** at ten times the load. The largest attestation has 365 bytes
(target: 400). One is larger if the proof that links concurrent requests' views comes late: up to **461** in the run that was starved of CPU.

### Trade-offs

| Question | Measured |
| --- | --- |
| Direct or aggregated attestation, 3,000 clients | Direct: 5% of the operations audited, at 28.9 ledger writes/s. Aggregated: 100%, at 4.1 |
| Aggregator capacity on open connections (`go test ./internal/aggregator -run '^$' -bench Intake/confirmed -benchtime 100000x`, 8 cores) | 167,000 to 191,000 attestations/s |
| A TLS handshake per attestation (`go test ./internal/transport -run '^$' -bench Handshake -benchtime 20000x`, 8 cores) | 703 to 722 µs more, so about 1,300 attestations/s per core. An aggregator that terminates TLS itself needs about 20 cores for a boundary in 3 s |

The trade-offs are from earlier builds. The journal has these two in [woodvale-tuning.md](woodvale-tuning.md), a signature per response against one per tick in [server-signing.md](server-signing.md),
the tick interval in [server-cpu.md](server-cpu.md), and a state root per entry in [state-root-frequency.md](state-root-frequency.md).

## Cheats and faults at full load

Each column is one run of `tallyrod simulate` on `scenarios/woodvale-NAME.yaml`, at 64,000 operations/s with the default tick. Every check passed and every operation completed.
The two cheat scenarios were shortened, with their cheats closer together. The `cheats-forks` and `faults` runs shared the machine with a job of 3 cores.

| | Target | `cheats` | `cheats-forks` | `leader-kill` | `faults` |
| --- | --- | --- | --- | --- | --- |
| Injected | | 100 cheats | 100 cheats in 20 forks of 6 blocks | 3 kills of the leader | 26 faults of every kind |
| Load | | 125 s | 315 s | 180 s | 660 s |
| Attestation to final conviction, p99 | 8 s; 14 s through a fork | 6.73 s | 12.99 s | no conviction | no conviction |
| Write to `saved`, p99 | 10 s; 17 s through a fork | 8.6 s | 15.0 s | 8.6 s | 23.3 s, with a ledger outage |
| Operation to final verdict, maximum | 60 s | 44.5 s | 56.5 s | 45.5 s | 49.5 s |
| Longest time without a completed operation | 1 s | 0.03 s | 0.19 s | 0.63 s | 7.8 s, with a restart of every node |
| Ledger writes/s | 20 | 10.0 | 6.2 | 5.2 | 17.0, with a flood |
| Read p99 | 20 ms | **38 ms** | **104 ms** | **402 ms** | 7.6 s |
| Write receipt p99 | 30 ms | **41 ms** | **88 ms** | **147 ms** | 4.4 s |
| Slowest boundary | 3 s | 2.2 s | **4.1 s** | 2.9 s | 6.0 s |

The targets are not meant for the last column. On an overloaded host, the two conviction figures were 6.90 and 12.98 s.
While a server withholds its log, each acknowledgment takes about 280 ms. The load generator then needed 26 s for a boundary, and some operations got `unverified` only after **74 s**.
[The journal](independent-check.md) has the schedules.

## Separate machines

Each node had its own AMD EPYC virtual machine, unless a section says otherwise. Traffic ran through tunnels that use the machines' cores, and the machines' speed varied:
the hypervisor withheld up to 48% of one's CPU time. Each figure is from one run, with the `stream` transport, TLS and the default ledger
parameters. Each load process shares a signature cache among its clients. [The journal](separate-machines.md) has the worse runs and what was tried.

```sh
tallyrod init --devnet --name woodvale --validators ... --servers ... --read-replicas ... --aggregators ...
tallyrod load SCENARIO.yaml --config owner.yaml --shard I/N --start-time TIME --output-directory shard-I
tallyrod check shard-*
```

### Ten times Woodvale's load

`scenarios/woodvale-10x.yaml` offers 640,000 operations/s from 3,000,000 readers on 10,000,000 keys, with a fork of 3 to 6 blocks in every epoch, a killed leader and one stale read (`load --signing-key`).

It ran on machines of 8 cores: 12 replicas (`cache_bytes` 6 GiB, `raft_log_bytes` 2 GiB, `GOGC=200`), two groups of 4 aggregators and 26 shards. The 31 validators shared 4 machines of 4 cores.
TCP used CUBIC, most memory had been touched once, and the clocks were set beforehand. Every check passed; `tallyrod check` takes 4 minutes on 8 cores.

| Figure | Target | Measured |
| --- | --- | --- |
| Completed in 150 s | all | All 95,999,988 |
| Audited per second; the rest were in abandoned sessions | | 632,500 |
| Cores of servers; aggregators; validators | | 30.4; 24.4; 1.5 |
| Audited operations per second and core of those processes | | 11,200 |
| Read p50; p99; p99.9 | p99 50 ms | 35; **181**; 560 ms |
| Write receipt p50; p99 | | 42; 212 ms |
| Attestations per epoch | 1,000,000 | 2,060,000 to 2,200,000 |
| Boundary of about 1,100,000 attestations | | 7.1 to 8.5 s; none failed |
| Stale read to final conviction | convicted | 7.6 s |
| Operation to final verdict, maximum | 60 s | 52.5 s |
| Write to `saved`, p99, through forks | 17 s | 13.7 s |
| Ledger writes/s | under 20 | 8.5 |
| Longest time without a read, at the leader's death | 1 s | 0.43 s |

The killed replica did not catch up in the remaining 50 s. Three things keep the read p99 above 50 ms:

| Cause | Size |
| --- | --- |
| The election and its backlog | The median shard's p99 was 663 ms in those 5 s, and 63 to 193 ms in the others |
| The network | A round trip takes at least 2 ms, and a read crosses it up to 8 times. Servers answer in 25 to 34 ms on average |
| The leader's machine | Every replica waits for its rounds and roots, so each of its stalls reaches all reads |

More replicas, a longer tick and roots from every voter did not lower it.

The simulated clients attest over open connections. A phone adds a TLS handshake with each of three aggregators, at 703 to 718 µs on these machines
(`go test ./internal/transport -run '^$' -bench Handshake -benchtime 20000x`). By calculation, 1,000,000 attestations per epoch then need 71 more cores, which would turn
11,200 audited operations per second and core into 5,000. Five groups of 8-core aggregators would have that capacity over an epoch, but not within 3 s of a boundary.

### Power loss and faults across sites

One run at 64,000 operations/s on 15 machines cut the power of each server, of all nodes of each role, and twice of every node. Every check passed: none of 1,923,504 saved writes was lost,
and all 8 cheats were convicted within 13.8 s. It completed 98.8% of the operations, and the longest time without service was 11.8 s.

An earlier build ran `scenarios/woodvale-faults.yaml` for 11 minutes on 38 nodes in three sites, 80 ms apart, with kills, pauses, partitions, power loss, and full, old and empty disks.
Every check passed, 99.85% of the operations completed, and none of 3,639,962 saved writes was lost. The read p50 was 254 ms.

### Read throughput by replicas

The same 12 machines ran as four clusters of 3 replicas, two of 6 and one of 12. Each server was pinned to one core (`taskset`) and offered 125,000 reads/s,
more than it carries, with 100,000 keys and 240 writes/s. The figures are the servers' counts over 15 s. The target of 80% of linear is met, and all checks pass.
These figures are from an earlier build, which had its own vectorized signature and hash code. The ratios may be high, because only a leader that has read replicas refuses reads when it is late.

| Replicas | Reads/s per cluster, Zipf 0.99 | Of linear | Reads/s, 70% on 2 keys | Of linear |
| --- | --- | --- | --- | --- |
| 3, mean of four | 248,000 | | 256,000 | |
| 6, mean of two | 430,000 | 87% | 441,000 | 86% |
| 12 | 1,010,000 | 102% | 953,000 | 93% |

Servers kept about 0.8 cores busy at every size. The clusters of 3 ranged from 206,000 to 290,000 with the speed of their machines.

## Commands, gateway and SDKs

[The journal](deployment.md#earlier-timings-of-the-commands-the-gateway-and-the-sdks) has the timings of `import`, `export`, `migrate`, the gateway and the TypeScript SDK, from earlier builds.
