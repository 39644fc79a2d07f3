# Figures of the second and third releases

This was the performance page of `34a6334`. None of its figures is of the current code.

Woodvale is the example workload: 60,000 reads and 4,000 writes a second on 1,000,000 keys, from 300,000 clients of which 108,000 are online. Every client is the Go SDK and verifies every response.
Latency runs from the scheduled send time. All machines are AMD EPYC virtual machines whose hosts have other tenants.

**Except in the first section, every figure is from the second release (`6f73e8b`) or earlier, and [later changes](#not-measured) can affect it.** Each section names its commit and policy.
Most runs have `wait`, the default of scenario files; the SDKs default to `require`. Runs have TLS and otherwise default settings, unless their section differs. Misses are **bold**, and commas separate runs.

| Clients | Meaning |
| --- | --- |
| Shared connections | The clients of one process share open connections and a cache of verified signatures, so the nodes pay for almost no handshakes |
| Independent | Each session has its own TLS connection, as a phone does. These clients need about 22 cores at Woodvale's load, so they run on separate machines |

## Woodvale under the default policy

`tallyrod simulate scenarios/woodvale.yaml --confirmation require`, with 60 s of load and the cheat at 58 s, ran alternately with the second release on an idle 32-core machine, on shared connections.
Every run had 3,840,000 operations and passed every check. One operation of the first run of `27e3e35` had an unknown outcome.

| Figure | `6f73e8b` | `27e3e35` |
| --- | --- | --- |
| Read p50, ms | 16.8, 16.0, 15.4 | 16.5, 15.4, 14.3 |
| Read p99, ms | 82, 51, 45 | 202, 192, 50 |
| Write p50, ms | 18.6, 17.6, 17.0 | 43.7, 40.9, 37.9 |
| Write p99, ms | 75, 58, 42 | 193, 160, 83 |
| CPU of all nodes per operation, µs | 106, 102, 99 | 116, 111, 103 |
| CPU of the clients per operation, µs | 130, 129, 127 | 152, 150, 140 |
| Cheat to conviction, s | 6.4, 6.2, 6.3 | 6.1, 6.3, 6.3 |
| Operation to verdict, maximum, s | 47, 51, 50 | 47, 47, 47 |
| Core-seconds that the host withheld | 42, 50, 2 | 65, 17, 2 |

A write takes longer because it waits until 2f + 1 aggregators have its value, and first reads its key unless it has learned its version in the last 5 s.

`scenarios/woodvale-cheats.yaml` ran likewise, unchanged. Its 100 cheats were convicted after 6.96, 6.98 and 7.00 s at p99 with `6f73e8b`, and 6.85 and 6.96 s with `eb2afda`. A third run of that was stopped at 170 s, during its read-back.

`scenarios/woodvale-cheats-forks.yaml` ran likewise, unchanged, but the host withheld much CPU time. Every run offered 6,080,000 operations and convicted all 100 cheats. The second run of `b54f6b6` failed the check `completion`.

| Figure | `6f73e8b` | `b54f6b6` |
| --- | --- | --- |
| Cheat to conviction, p99, s | 13.4, 13.5, 13.5 | 13.5, 13.4, 13.3 |
| Operations not completed | 0, 0, 0 | **1,072**, **147,738**, 0 |
| Read p50, ms | 14, 13, 16 | 20, **246**, 13 |
| Read p99, ms | 195, 211, 1,070 | **4,597**, **22,079**, 176 |
| Write p50, ms | 16, 14, 17 | 40, 59, 24 |
| CPU of all nodes per operation, µs | 113, 106, 113 | 117, 133, 111 |
| CPU of the clients per operation, µs | 142, 136, 151 | 176, 206, 156 |
| Operation to verdict, maximum, s | 57, 59, 59 | 57, 57, 57 |
| Core-seconds that the host withheld | 151, 102, 265 | 212, 463, 45 |

With 64 busy processes beside that scenario for 4 s, three runs each, `6f73e8b` cleared its backlog within 10 s and failed no call. `c699877` took 20 to 40 s, and failed 0, 139 and 942 calls.

## Cheat to conviction

The time runs from a dishonest response to its final conviction. Each figure has 100 victims of five kinds of cheat, which stay online on the SDK's own schedule; a fifth of them cannot send UDP.
The provider withholds the confirmations of all 108,000 independent clients, from 10 s before its first cheat.
`scenarios/woodvale-phones-cheats.yaml` and `woodvale-phones-cheats-forks.yaml` ran on 39 [separate machines](#separate-machines) with 31 validators.

| Policy | Target p99 | p99 at `ddf97f6`, s | At the later `d40733f` |
| --- | --- | --- | --- |
| `wait` | 10 | 7.09, 6.98, 7.03 | 8.11 |
| `require` | 10 | 7.08, 7.04, 7.06 | |
| `background` | 10 | 8.29, 8.32, 8.27 | |
| `wait`, through a 6-block fork | 16 | 14.00, 13.86 | 13.96, of 88 victims |
| `require`, through the fork | 16 | 13.85 | |
| `background`, with the fork 1 s after the cheat | 16 | 15.00 | |

The ledger's finality takes 6 s of each. Without confirmation (`90078c0`), on shared connections, the p99 was 37.5 s.
`tallyrod simulate scenarios/woodvale-cheats.yaml` has shared connections and fits one 32-core machine; it gave 6.98 and 6.91 s under `wait`, as recorded in `d4f0e6d`.

No operation failed. Two of the four runs had their whole history checked, and passed. No stale read was confirmed, and under `require` none reached the application.
In those two, an operation waited at most **62.4** and 56.5 s for its verdict, through eight forks. While the confirmations were withheld, the median read took about 50 ms longer.
[The journal](online-victims.md) has every run.

## Confirmation

These runs have Woodvale's load on shared connections, on one 32-core machine. [The journal](confirmation-cost.md) has the profiles.

### Cost at Woodvale's load

The three commits alternated on `scenarios/woodvale.yaml`, cut to 35 s and without its forks and cheat. The last has the policy `wait`.

| | Target | [Baseline](baseline.md), `a8e1a36` | First release, `ec8cefd` | With confirmation, `c606311` |
| --- | --- | --- | --- | --- |
| Read p50, ms | | 698, 12.2, 11.7 | 10.5, 10.0, 10.4 | 15.1, 15.3, 15.0 |
| Read p99, ms | 40 | 2,743, 579, 481 | 39.9, 34.0, 26.5 | 30.5, 29.9, 29.8 |
| Write p99, ms | 40 | 591, 284, 273 | 44.4, 37.9, 30.8 | 35.3, 34.3, 34.2 |
| Write to `saved`, p99, s | 17 | 10.0, 9.6, 10.2 | 8.6 | 8.6 |
| Boundary of 110,000 attestations, s | 2 | 6.28, 5.46, 5.07 | 2.77, 2.61, 2.58 | **2.45, 2.52, 2.39** |
| CPU per operation of the servers, µs | | 101, 99, 109 | 47.0, 44.8, 46.6 | 62.0, 62.3, 60.7 |
| Of all nodes | 10% over the release | 173, 170, 181 | 85.4, 81.0, 83.5 | **94.7, 94.8, 92.9** |
| Audited, abandoned sessions included | All | 97% | 97% | All |

The slowest verdict took 45 s in each. The boundary is limited by the generator's 960 concurrent attestations, each of which waits about 20 ms for its batch.
A response waits 4.1 to 4.6 ms on average for its confirmation, against a roofline of 1.9 ms. The confirmation adds a median of 208 bytes, and at most 368 in a sample of 876 (target: 700).

### The policies

These are `scenarios/woodvale-cheats.yaml` for 60 s without its cheats, so clients attest on their own schedule. The host withheld at least 28 core-seconds from each run with a p99 over 40 ms, and at most 16 from the others.

| Case | Target p99 | Read p99, ms | Write p99, ms | Commit |
| --- | --- | --- | --- | --- |
| `wait` | 40 | **119**, 28.9, 25.4 | **85.5**, 33.8, 28.7 | `0a9e946` |
| With one aggregator paused for 20 s, and then one dead for 32 s | 40 | 27.7, 29.1, **44.8** | 32.1, 33.4, **54.0** | `55795ee` |
| `background` | 20 | **79.2, 21.4, 224** | | `da22bea` |

Under `wait`, reads continued through [outages of 90 s](confirmation-cost.md#outages-at-full-load), as recorded in `af65950`. With the ledger halted, all were confirmed, at a p99 of 24.6, 31.5 and 25.8 ms.
With two aggregators down they were marked unconfirmed, at a p99 of 6.6, 0.5 and 1.3 s. Under `require` they fail then.

With aggregators 40 ms away, the median read takes about 52 ms under `wait` and `require`, and 8 ms under `background` ([three runs](confirmation-policy.md#the-three-policies) at 1,600 operations/s, recorded in `65b9f23`).

Publishers that offered 4,000 writes a second to [throttled aggregators](confirmation-cost.md#aggregators-that-answer-late) (`2f12be2`, `wait`) were paced, and the slowest verdict of five runs took 47 to 49 s. Only 2 to 11% of the operations were confirmed meanwhile.
With 8,000 offered and all four aggregators on one core, it took **74 s**.

## Separate machines

Nodes ran on machines of 3 to 8 cores, with a round trip of 2 to 5 ms through tunnels that use those cores.

```sh
tallyrod init --devnet --name woodvale --validators ... --servers ... --edges ... --aggregators ...
tallyrod load SCENARIO.yaml --config owner.yaml --shard I/N --start-time TIME --output-directory shard-I
```

### 108,000 independent clients

`scenarios/woodvale-phones.yaml` ran for 40 s at `55795ee` under `wait`, with 3 voters, 8 edges and 4 aggregators ([method](edges.md#full-load)).

| Figure | Target | Measured | Bottleneck |
| --- | --- | --- | --- |
| Completed and confirmed | 99.9% | All, three times | |
| Read p50, ms | | 38, 54, 50 | |
| Read p99, ms | 50 | **123, 146, 133** | A read makes [4.5 round trips](edge-latency.md), and a bare one took 9 to 40 ms at p99. On loopback, at a quarter of the load, it is 36, 35, 29 |
| CPU of all nodes per operation, µs | 110 | **183, 181, 175** | The edges have half, [spread](edge-cpu.md) over requests, handshakes and batches. The roofline is 63 |
| Against etcd 3.7.5, with [54,000 clients](edges.md#etcd-alternating) on an earlier commit | Half of its CPU | 225, 230, 225 against 391, 370 µs: **about 60%** | |
| Boundary of 109,800 attestations, s | 2 | 1.49 and 1.67, in one run | |
| [Connections per session](pipelining.md#measurements) at round trips of 1, 150 and 600 ms, with 900 clients | 1, and under 5% repeats | 1.00 at each, with no visible repeat | |
| Round trips to the first value; to close | 3; 1 | 3; 1 | |

A separate program [checked the histories](independent-check.md) of runs at this load with power losses, partitions, replaced nodes, forks and cheats.
It found no wrong answer or verdict in them; the last was at `7487632`. After a conviction every client goes to the aggregators: the median read then took **7 to 24 s**, and up to 10,048 operations waited up to **78 s** for their verdict (target: 60).

Independent clients collapsed in these cases, at `d40733f` and for the stall also at `5d2a1c9`. They are known issues.

| Case | Result |
| --- | --- |
| [No client can send UDP](datagrams.md#both-designs-on-the-same-traffic), and the provider withholds confirmations | **4,000 to 9,000 operations/s**, and the ledger stopped. An aggregator completed 2,600 handshakes a second. With 1,200 clients on throttled nodes, [calls fail but blocks continue](bug-handshakes-without-udp.md) |
| [Two aggregators are down](datagrams.md#outages-of-90-s), at a quarter of the load with 31 validators on 14 cores | **The ledger stopped** after 20 s, and had not recovered 25 s after the outage. At `65bc251`, with 400 clients that saturate nodes on 2 cores, [blocks continue and service returns within 20 s](bug-aggregator-outage-load.md); the larger run was not repeated |
| [All servers stall for 2 s](write-pipeline.md#the-collapse-on-one-machine), with 12,000 clients on 14 cores | Recovery in **6 s, 15 s and twice not at all** (target: 3 s). Hedges opened up to 8 connections per client. The SDKs now [bound those](bug-connections-after-a-stall.md); the run was repeated only with 1,500 clients |

With the ledger halted for 90 s, every operation completed and was confirmed.

### While a machine fails

Five voters carried Woodvale's load on shared connections under `wait`, at `0295e69` to `59a3535`. A gap is the longest time without a completed read. [The journal](leadership.md#at-peak-load) has the time budget.

| Fault | Count | Target | Measured |
| --- | --- | --- | --- |
| The leader is killed | 12 | Gap of 150 ms | 68 to 117 ms |
| It is paused | About 100 | Gap of 400 ms | At most 143 ms. After a needless election 330, and after two on a busy log **800 ms** |
| It is cut off one way | 8 | Gap of 400 ms | 65 to 209 ms |
| Its packets are delayed by 200 ms; 5% are lost; its disk does 20 operations a second | 4; 4; 6 | p99 within twice the usual after 3 s | It hands over within 1.1 s. p99 39 to 99 ms, against a usual 40 to 190 |
| Every node is restarted in turn | 3 rounds | Gap of 50 ms | Under 45 ms twice; **58 ms** |
| The clock of one validator, or of all, steps forward 1 hour | 1; 2 | Blocks within 10 s | 0.9 s |
| 50 cheats while the leader, an aggregator and 2 of 7 validators die | 3 | Convicted in 16 s | 10.3 s, 9.1 s and under 14.6 s |
| 64 concurrent `ProveOperation` calls over 35 epochs (`benchmarks/proofs`) | 3 | No timeout | None; 932, 1,624 and 1,233 a second |

### Ten times Woodvale's load

Five voters and three read replicas ran behind edges, over shared `stream` connections under `wait`. Each load ran once. [The journal](write-pipeline.md#final-runs) has the machines and the bottlenecks.

| `scenarios/woodvale-10x.yaml` at `c5e6334`, without its forks and cheat, and with the leader and an aggregator killed three times | Target | Measured |
| --- | --- | --- |
| Operations/s, on 10,000,000 keys | 640,000 | 640,000. All were confirmed and audited |
| Read p50; p99 | 25; 80 ms | **About 107; 868 ms**, and 70; 140 between faults and boundaries |
| Audited operations per second and core of all nodes | 20,000 | **9,700** |
| Boundary of 1,000,000 attestations | 4 s | **16 to 23 s**; **9 to 12 s** at `8c8fb8b`, with three groups |
| Slowest verdict | 60 s | **65.5 s** |
| A restarted replica serves; an aggregator is current | 15 s | 14.6 to **33 s**; **22 to 55 s** |
| Writes/s of one log | 100,000 | **74,000** |

| Other loads, at `8c8fb8b` with 2,560,000 keys | Target | Measured |
| --- | --- | --- |
| `woodvale-10x-release.yaml`: three bursts of 1,800,000 reads/s, each with a killed edge | 99.9% completed; p99 150 ms; verdicts in 60 s | 100%, **99.64%, 99.55%; 12 s; 65 s**. 8 of 42 load machines were saturated |
| `woodvale-10x-phones.yaml`: 1,008,000 independent clients | 640,000 operations/s | **449,000, falling to 50,000** within 20 s, from nearly saturated load machines. Stopped and not checked |

## Clients and overload

Each link has the method and all runs. SDK clients had the policy `wait`. The floods and shares were recorded by `44748f3`, the large values by `03f5c0e` and `GetMany` by `d4759bd`. The rotations ran at `f153d65` and `6417c6c`.

| Figure | Target | Measured |
| --- | --- | --- |
| [Floods](connection-admission.md#three-times-the-capacity-with-a-separate-probe) of three times one node's capacity, 36 runs: recovery | 3 s; no lost slot or late verdict | At most 1.5 s; none |
| Their goodput, for attestations; reads; handshakes; datagrams | 90% of the peak | At least **89%; 68%; 61%; 83%**, with medians of 99%; **85%**; 90%; 94% |
| [Others' p99](fair-shares.md#results) beside a greedy client or publisher, 43 runs | Within 2 times | **18 exceed that**: up to **5.8** times beside 1,000 concurrent writes, **7.5** beside large downloads, and otherwise **2.8** |
| [Others' read p99](large-values.md) beside a publisher of 16 MiB values | Within 2 times | 1.6 to **2.5** times. While any replica is down, **about 500 ms** |
| [Proofs and records](large-reads.md#measurement) of one `GetMany` of 500 among 100,000 keys | | 238,583 bytes |
| [Key rotation](independent-check.md#upgrade-and-key-rotation) with 20,000 keys, from `migrate` to a new client's write, four runs | | 13.9 to 14.9 s |

## Not measured

- No figure above was repeated after the commit beside it. No full-load run of these commits lasted ten minutes.
- The cost of the fixes since `6f73e8b` with independent clients, and each by itself: one write of a key per round trip, a write's wait for the aggregators to have its value, the clients' periodic status checks, and the reading of values at a node's start.
  The hottest keys of the tenfold scenarios are expected to time out.
- Three runs at ten times the load, and that load on 12 replicas with confirmation.
- The gaps of leader faults with independent clients.
- At full load: edges against read replicas or etcd, and adding or removing an edge. [Smaller runs](edges.md) exist.

## Measured on the first release

The figures of this section were measured on the first release, `ec8cefd` (at its ancestor `6470612`), which had no confirmation. The commands still apply.
Confirmation has since [added CPU](#cost-at-woodvales-load), so expect smaller ratios against the peers: over HTTP the servers took 47.9, 45.9 and 47.3 µs at `916c4ec`, alternating with the release's 40.4, 41.6 and 36.4.
That puts their lead over etcd at an estimated **2.8** times. [The journal](first-release-figures.md) has that release's other runs.

### Side by side

[benchmarks/peers](../benchmarks/peers) is its own Go module. It sends the same open-loop schedule to each system: 100,000 keys, Zipf 0.99, 94% reads,
256-byte values, synced writes, no TLS for clients. Each system runs on the same 8 cores of a 32-core AMD EPYC VM, Tallyrod with its 4 aggregators and 7 validators.

- Tallyrod's clients are the SDK. They verify and attest, and a run fails unless every guarantee check passes after the final verdicts.
- etcd's reads are linearizable. Each peer's read must return a value written to that key, at a revision no older than any completed call's.
- immudb gets the requests of `VerifiedGet` and `VerifiedSet` and signs each response. The driver leaves out the client-side verification.
- The peers are offered more than they carry, since they are most efficient then. Their p99 is therefore time in the queue.

The systems alternated for 3 rounds, Tallyrod with the default 6 ms tick. Other jobs used 20 to 38% of the machine in the first round and 3 to 7% in the others.

| System | Offered/s | Completed/s | Read p99, ms | CPU per operation, µs |
| --- | --- | --- | --- | --- |
| etcd 3.7.5, 3 nodes | 80,000 | 43,131; 51,697; 48,463 | 6,828; 4,391; 5,203 | 150.9; 140.2; 144.0 |
| immudb 1.12.6, 1 node | 14,000 | 7,759; 7,616; 8,112 | 4,799; 5,005; 4,343 | 558.3; 574.5; 551.0 |
| Tallyrod, 3 servers, HTTP | 64,000 | 63,267; 63,395; 63,405 | 243; 40; 29 | 43.7; 44.4; 43.5 |
| Tallyrod, 3 servers, `stream` | 64,000 | 63,396; 63,537; 63,573 | 20; 199; 19 | 26.3; 25.4; 24.8 |
| With aggregators and validators, HTTP | | | | 63.9; 64.9; 63.6 |
| With aggregators and validators, `stream` | | | | 47.0; 45.9; 44.5 |

| Times less CPU | Target | Each round |
| --- | --- | --- |
| HTTP against etcd | 3 | 3.5; 3.2; 3.3 |
| HTTP against immudb | 10 | 12.8; 12.9; 12.7 |
| `stream` against etcd | 6 | **5.7**; **5.5**; **5.8** |
| All nodes, `stream`, against etcd | 2 | 3.2; 3.1; 3.2 |
| All nodes, HTTP, against etcd | 2 | 2.4; 2.2; 2.3 |

The estimated roofline is 19 µs over `stream` and 33 µs over HTTP; the servers use 1.3 times that. No one bottleneck remains:
the cost is spread over signature checks, the store, read proofs, socket calls and wake-ups. Profile-guided optimization, raw socket reads and huge pages did not close the gap.
[journal/server-cpu.md](server-cpu.md) has the profiles.

Run each driver command once its system is ready:

```sh
cd benchmarks/peers && go build -o peers .

for i in 1 2 3; do
  taskset -c 24-31 etcd --name e$i --data-dir etcd$i --log-level error \
    --listen-client-urls http://127.0.0.1:2${i}379 --advertise-client-urls http://127.0.0.1:2${i}379 \
    --listen-peer-urls http://127.0.0.1:2${i}380 --initial-advertise-peer-urls http://127.0.0.1:2${i}380 \
    --initial-cluster e1=http://127.0.0.1:21380,e2=http://127.0.0.1:22380,e3=http://127.0.0.1:23380 &
done
taskset -c 0-23 ./peers -system etcd -address 127.0.0.1:21379,127.0.0.1:22379,127.0.0.1:23379 \
  -pids server=$(pgrep -d, -x etcd) -rate 80000 -duration 8s

openssl ecparam -name prime256v1 -genkey -noout -out signing.pem
LOG_LEVEL=error taskset -c 24-31 immudb --address 127.0.0.1 --dir immudb --signingKey signing.pem \
  --metrics-server=false --pgsql-server=false --web-server=false --no-histograms &
taskset -c 0-23 ./peers -system immudb -address 127.0.0.1:3322 -pids server=$(pgrep -x immudb) -rate 14000 -duration 6s -max-calls 200

GOMAXPROCS=32 taskset -c 24-31 tallyrod devnet --directory net --plaintext &
taskset -c 0-23 ./peers -system tallyrod -address net/owner.yaml -transport stream \
  $(for role in server aggregator validator; do echo -pids $role=$(pgrep -d, -f "tallyrod $role --config"); done)
```

immudb's second and third rounds added `-skip-preload`. Each Tallyrod run had a new devnet and 30 s of load.

### Cost at 100 times the history

`scenarios/long-history.yaml` ran for 32 minutes with 4 s epochs. Near its end, five fresh clusters ran beside it, one after another, on the same 8 cores of a busy machine. The target is 10%.

| Per epoch | Against the fresh clusters, at 130 to 140 times the history | Against its own first epochs |
| --- | --- | --- |
| Aggregator CPU | -3 to 0% | -6 to +1% |
| Validator CPU, which includes the contract's | +4 to +7% | **+10 to +19%** |
| Ledger writes | -5 to +8% | +6% |

The last column includes changes in the machine's other load. The contract's hash count grows with the logarithm of the log's size: by **15 to 32%**, about 10 µs per epoch.
[The journal](history-cost.md) has the method.

### 100,000,000 keys

```sh
go test ./internal/server -run '^$' -bench Capacity -benchtime 1x -timeout 0 -keys 100000000
```

This starts three server processes with default settings and 8-byte values, updates 1,200,000 keys, and verifies 200,000 reads from each, again after a restart.
The reads are drawn from every 100th key; the other initial records have placeholder signatures of the same size. It needs Linux, 66 GB of memory and 28 GB of disk.

In one run of 9 minutes on 16 cores, the largest process peaked at 221 bytes a key with its caches (target: 250). The database took 225 bytes a key.
Loading took 323 s, and a replica served 25 s after a SIGKILL.

## The fourth release against the third and the baseline

### A burst of revocations

`tallyrod simulate scenarios/woodvale-revocations.yaml` has uneven keys and publishers, and triples the write rate for 12 s. The runs alternated on an idle machine. One of the release's did not end within 130 s.

| Figure | Target | `34a6334` | `579b60a` |
| --- | --- | --- | --- |
| Write p50, ms | | 13,522, 13,623 | 24, 23, 22 |
| Write p99, ms | 250 | 33,018, 33,219 | 91, 83, 84 |
| Operations not completed | 0 | 18,257, 18,121 | 0, 0, 0 |
| Read p99, ms | | 23, 23 | 34, 28, 28 |

### Against the baseline

`scenarios/woodvale.yaml` ran alternately on an idle machine, with a duration of 24 s, seed 4107, 100,000 keys, skews of 1.07 and 0.95, `attest: on_close`, a fork at 3 s and its cheat at 23 s. The [baseline](baseline.md) confirms nothing.

| Figure | `a8e1a36` | `bc49e4f` |
| --- | --- | --- |
| Read p50, ms | 2,919, 10, 10 | 16, 15, 14 |
| Read p99, ms | 6,359, 323, 250 | 182, 198, 174 |
| Write p99, ms | 2,718, 212, 175 | 148, 160, 149 |
| CPU of all nodes per operation, µs | 142, 158, 160 | 86, 84, 81 |
