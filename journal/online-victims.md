# Measuring from the cheat, with online victims

**Decision.** The headline figure is the p99 from a dishonest response to its final conviction, for 100 victims that stay online on the SDK's own schedule (`victim: online`), at Woodvale's full load with default settings.
Confirmation took it from 37.5 s to between 7.1 and 8.5 s, depending on the policy and the run. The clients share connections, because independent ones do not fit on one machine.

## Problem

The first release reported 6.7 s. That time started at the attestation, and its victim attested at once. A real client attests at the epoch boundary, and uses the stale value meanwhile.
`90078c0` changed only the measurement: its victims are cheated at random times and keep their schedule.

## Runs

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
The fork starts at the cheat, so it overlaps the victim's wait for its confirmation. A fork that starts later was not measured.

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
