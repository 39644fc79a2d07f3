# Measuring from the cheat, with online victims

**Decision.** The headline figure is the p99 from a dishonest response to its final conviction, for 100 victims that stay online on the SDK's own schedule (`victim: online`), at Woodvale's full load with default settings.
Confirmation took it from 37.5 s to 8.3 s on shared connections. With independent clients, and a provider that withholds every client's confirmations, it is 7.0 to 8.1 s.

## Independent clients on separate machines

108,000 sessions, 64,000 operations/s and 31 validators ran on 39 virtual machines: 3 servers and 8 edges of 4 cores, 4 aggregators of 8, 14 cores for the validators and 140 for 36 load processes. No delay was added.
The provider withheld all confirmations and relays from 10 to 12 s before the first cheat. Each run chains the phases of `scenarios/woodvale-phones-cheats.yaml` and `woodvale-phones-cheats-forks.yaml` for several policies.
Each cell is the p50 and p99 in seconds of 100 victims of five kinds of cheat, a fifth of them on a network that drops UDP. 25 victims share each 6-block fork.

| Run | `wait` | `require` | `background` | `wait`, fork | Other forks |
| --- | --- | --- | --- | --- | --- |
| 1, `ddf97f6` | 6.39; 7.09 | 6.44; 7.08 | 7.67; 8.29 | Invalid | Invalid |
| 2, `ddf97f6` | 6.41; 6.98 | 6.50; 7.04 | 7.67; 8.32 | 13.34; 14.00 | `require`: 13.24; 13.85 |
| 3, `ddf97f6` | 6.44; 7.03 | 6.42; 7.06 | 7.72; 8.27 | 12.98; 13.86 | `background`, fork 1 s after the cheat: 14.52; 15.00 |
| 4, `d40733f` | 6.57; 8.11 | | | 13.07; 13.96, of 88 | |

- Runs 2 and 3 passed every check, so no stale read was confirmed. All 15.1 million operations of each completed. The history of run 1 was not checked.
- Operation to verdict had a p99 of 54.0 and 51.9 s, and a maximum of **62.4** and 56.5 s. Each of those runs had eight forks, which delay the blocks.
- Their read p50 was 28 and 35 ms, and the p99 374 and 385 ms. From the first evidence on, the load's clients continue without waiting for their view queries.
- All 500 victims under `require` refused the response. All others accepted it, marked unconfirmed. Victims continue after a violation, so that one log can take many cheats.
- Run 4 was stopped without a drain, before 12 fork victims had attested, so they have no score, and G1, G4 and G5 could not pass.
  Its slowest convictions fell in a few seconds in which the victims' load process also had a read p99 over 1 s. The host took about a core from that machine. Whether the commit or the host caused this is not established.
- The forks of run 1 had 50 victims each. The injector holds a fork until all its evidence is pending, but an aggregator keeps only 32 in the mempool, so forks were held for 30 s and convictions took up to 166 s.

The earlier gap of 1.2 s between `wait` and `require` came from the measurement. Every victim but the first knew of the conviction, and such a client took the delay of `background`. It now queries at once.
The remaining 6 s are the ledger's confirmation depth. [datagrams.md](datagrams.md) has the design that carries the load.

## Problem

The first release reported 6.7 s. That time started at the attestation, and its victim attested at once. A real client attests at the epoch boundary, and uses the stale value meanwhile.
`90078c0` changed only the measurement: its victims are cheated at random times and keep their schedule.

## Runs on shared connections

`tallyrod simulate scenarios/woodvale-cheats.yaml --confirmation POLICY` for 75 s on one 32-core AMD EPYC virtual machine, with TLS, 31 validators and 64,000 operations/s. Each row is one run.

| Commit | Policy | Cheat to conviction p50; p99, s | Read p50; p99, ms | Slowest verdict, s | All nodes, µs per operation |
| --- | --- | --- | --- | --- | --- |
| `90078c0` | No confirmation | 22.87; 37.49 | 11.7; 463 | 44.4 | 103 |
| `a300b38`, 60 s | `background` | 7.52; 8.19 | 12.0; 1,107 | 44.4 | 128 |
| `31564f1` | `background` | 7.57; 8.37 | 13.0; 1,506 | 44.4 | 127 |
| `31564f1` | `wait` | 7.55; 8.45 | 14.2; 2,038 | 44.5 | 122 |
| `ddce337` | `wait` | 7.59; 8.04 | 15.1; 1,682 | 44.5 | 127 |
| `62eedd0` | `require` | 6.41; 7.06 | 14.4; 1,875 | 44.5 | 122 |
| `ddce337`, `woodvale-cheats-forks.yaml` | `wait` | 12.75; 13.26 | 13.4; 302 | 59.4 | 120 |

In all of these every operation completed, every check passed and no stale read was confirmed. Under `require`, all 100 victims were protected.
The fork starts at the cheat, so it overlaps the victim's wait for its confirmation.

The read p99 is worse than without confirmation. It is 23 to 37 ms in the 5 s intervals between boundaries, and from 200 ms to over 1 s at them. From the first cheat, at 12 s, every client goes to the aggregators.
A larger connection pool in the generator gave no clear gain. [confirmation-cost.md](confirmation-cost.md#the-slow-seconds) has the causes, which were found later.

## Failed runs

| Commit | What happened | Outcome |
| --- | --- | --- |
| `1eb836e` | After the first conviction, clients that continued still waited for the aggregators and the validators. Throughput fell to 30,000 operations/s, and the read p99 was 13.8 s | Fixed in `4da4dfd`: such a client no longer waits |
| `31564f1`, `require` | The run never ended, and was stopped at 260 s. The clients that set up each cheat required confirmations too, and a convicted log confirms nothing | Fixed in the generator (`ddce337`): from the first cheat on, only the victims use `require` |
| Without confirmation, on a starved host | The host withheld 39% of the CPU time. Only 34% of the operations completed; cheat to conviction was 31.2 s at p50 and 52.6 s at p99 | Not used as the starting figure, since it would overstate the gain |
| `a12cf4d`, forks, on a starved host | 13.04 s at p50 and 13.59 s at p99, but 98.9% completed, which fails the `completion` check. The slowest verdict took 79.8 s | On the starved host, CPU per operation was at least 2.4 times the usual. The last row of the table above is the later run |

## After fair shares and the voter fixes

`woodvale-cheats.yaml` at `c6df69d` gave 7.59 s at the median and 8.29 s at p99. `woodvale.yaml` passed for its full ten minutes at `94a2238`, with default settings and a read p99 of 37 ms.
Its clients attest through the generator's pool of 960 workers, whereas those of the cheat scenarios each attest on their own timer. That difference was the cause of the slow boundaries of the latter.
