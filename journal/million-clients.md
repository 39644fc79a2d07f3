# A million independent clients

## The question

On one 32-core machine, 108,000 independent clients and their nodes [need 33 cores](release-day.md#woodvales-phones-on-one-machine), two thirds of them for the simulated clients, and collapse.
The clients' profile is flat: system calls 13%, the scheduler 17%, signatures 9%, handshakes and dials 10%, allocation 10%. No single change frees the quarter that the run lacks.
At half of that load the machine showed what each role costs, but it cannot separate the nodes' limit from the load generator's. So:

1. With the clients on other machines, do the nodes carry a quarter of `scenarios/woodvale-10x-phones.yaml` (252,000 sessions, 160,000 operations a second), through forks, the loss of the leader, an edge and an aggregator, and 100 cheats?
2. If so, do they carry all of it, and does one group of aggregators suffice?

The quarter needs about 190 cores: 112 for clients at 500 µs per operation with a third to spare, 32 for edges, 24 for servers, 16 for aggregators and 4 for validators.

A first quarter run left a third question: were its slow convictions caused by seven validators on one machine and a cheat's process that also carried load? The repeat separates both.
The million collapsed before its first fault, so a fourth: does the quarter pass with five voters, now that an edge's clients no longer dial the servers?
That run's histories were copied while 14 shards still drained, and G1, G4 and G5 failed on them. A fifth: do they pass on whole histories, or does the overload after a conviction lose something?

## Runs

Each ran once, under `require`, with default settings. The machines were virtual, joined by tunnels that use their cores, and their hosts withheld up to half of a machine's CPU time.
The quarter lasts 130 s, with three or four forks, kills of the leader, an edge and an aggregator for 15 s each, and 100 cheats from 120 s on.

| Run | Commit | Machines | Result |
| --- | --- | --- | --- |
| 1. Quarter | `cb15869` | 20 edges on 4, 14 for the load, validators on 1 | Collapsed in 2 s |
| 2. Woodvale's load | The same | The same | Read p50 50 ms, p99 over 1 s. Collapsed at 1.75 times the rate |
| 3. Woodvale's load | The same | 20 edges on 20, 28 for the load | After a late start, p50 26 ms and p99 45 to 55 ms. At 2.5 times the rate, 37 and 250 ms |
| 4. Quarter | The same | The same | p50 36 ms and p99 about 100 ms. My script then killed two of three servers for 15 s, and 55 s later the rate was 14% |
| 5. Quarter | The same | The same | The nodes survived the three kills. One load machine lost half of its CPU and never recovered, which cost 3%. 77 cheats were convicted, after 17 to 89 s, and the others found no free descriptor or had not ended |
| 6. Quarter | `70b52ae` | Validators on 7, four load processes a machine | The leader died while another server had half of its CPU. Clients dialed the servers, and did not recover. Blocks stayed on time |
| 7. **Million** | `b4e7064` | 8 servers, 90 edges, 113 for the load; 1,171 cores | All sessions opened. 583,000, 613,000 and 582,000 operations a second in the first 15 s, at a p50 of 179 to 237 ms. **Then it collapsed**, before any kill. Stopped at 35 s |
| 8. Quarter | `8060bed` | 5 voters, 22 edges, 29 for the load; 381 cores | 2,343 of 19,200,000 operations failed before the cheats. p50 33 to 48 ms. 100 of 100 convicted: the first after 6.3 s, p99 24.3 s. Over the whole run 99.73% completed |
| 9. Quarter | `964fee2` | The same | My script started it over 10 s late, so it began with that backlog, and stayed at a quarter of the rate. 100 of 100 convicted, at a p99 of 10.5 s |
| 10. Quarter | `f371105` | The same | The nodes survived the kills, but two load machines fell behind for good, which cost about 4%. 100 of 100 convicted: the first after 6.4 s, p99 34.3 s |

Latencies are those of the median load process in 5 s. In run 10 the nodes took 155 µs per operation: edges 85, aggregators 33, servers 31 and validators 7.

**No run has a whole checked history.** In runs 8 to 10 I copied the histories before the slowest load processes had ended. On run 8's, with 14 of 85 truncated, linearizability, G2, G3 and G6 to G9 passed for 25,613,649 operations.
G1, G4 and G5 failed. The missing read-backs of those 14 explain about 413,000 of G1's 415,407 failures, and the rest and G5's 3,067 may be in the lost ends. That is not shown, so the fifth question stays open.
Those processes waited for a pending write that a convicted log can never decide, as a small run reproduced, in which G1 and G5 passed.

## Bottlenecks

- **A tunnel, in runs 1 and 2.** I expected CPU to be the limit, and packed five edges on a machine. Their CPU stayed at 2.3 of 8 cores at any load. With one edge a machine, the same code was healthy.
- **Clients that pass their edges,** in runs 4 and 6. Three servers then held 16,000 connections each. An edge now [names a retry time](flash-crowd.md), and no later quarter run collapsed after a kill.
- **The aggregators, at a million.** Three used 6 of 8 cores and the fourth, short of CPU, stopped cosigning after 8 s. Of the first one's CPU, handshakes took 23%, attestations 19% and storing records 13%.
  The handshakes are presumably status checks that were late at an edge, and reports. They delay cosigning, which makes more clients late. One group on 8 cores each does not suffice, and several were not tried.
- **A conviction.** It ends all confirmations, so every session dials an aggregator, and later victims wait among them. With the validators on one machine, the status checks also slowed the ledger.
- **The load machines.** One that falls behind fires its clients' timers, dials, and stays behind. Real phones do not share a CPU, so these runs cannot show whether they would recover.

The preload wrote about 58,000 keys a second, against the scenario's 40,000 writes.
