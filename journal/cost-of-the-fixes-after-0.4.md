# What the fixes after the fourth release cost

The previous round of fixes passed every test and made writes 400 times slower, so these were timed before they were complete. `tallyrod simulate scenarios/woodvale-revocations.yaml` ran alternately on an idle machine with 32 cores: 2,976,000 operations on shared connections, with uneven publishers and a burst of deletions. The second commit has the new forcing, the aggregators' backlog and the storage fixes.

| Figure | `00d058a6` | `0b2eb8c4` |
| --- | --- | --- |
| Operations not completed | 0, 0, 0 | 0, 0, 0 |
| Read p50, ms | 16.6, 15.6, 16.0 | 15.8, 15.6, 15.7 |
| Read p99, ms | 54, 31, 30 | 29, 29, 29 |
| Write p50, ms | 24.8, 23.0, 23.1 | 23.1, 22.8, 23.0 |
| Write p99, ms | 98, 86, 84 | 85, 84, 85 |
| CPU of all nodes per operation, µs | 95, 90, 92 | 92, 91, 92 |
| CPU of the clients per operation, µs | 141, 137, 140 | 139, 138, 139 |

A second series, after the repairs that the tests of these fixes led to:

| Figure | `00d058a6` | `985ec9cc` |
| --- | --- | --- |
| Operations not completed | 0, 0, 0 | 0, 0, 0 |
| Read p99, ms | 54, 28, 28 | 29, 27, 28 |
| Write p99, ms | 101, 83, 82 | 84, 79, 79 |
| CPU of all nodes per operation, µs | 94, 90, 88 | 90, 85, 87 |

Every check passed in all twelve runs, and the fixes cost nothing that these runs resolve. The first run of each series was the release's, and its slowest. No deletion is forced in this scenario, so it does not time the forcing, and it has no independent clients. Each bug's entry has the costs on other paths.

## The final series

These have new seeds. The first is the same scenario.

| Figure | `00d058a6` | `92a23a52` |
| --- | --- | --- |
| Operations not completed | 0, 0, 0 | 0, 0, 0 |
| Read p99, ms | 50, 33, 71 | 29, 415, 171 |
| Write p99, ms | 106, 92, 110 | 88, 669, 132 |
| CPU of all nodes per operation, µs | 98, 94, 96 | 93, 103, 103 |
| Core-seconds that the host withheld | 53, 24, 68 | 6, 188, 153 |

The two slow runs were those from which the host withheld most. A second series, with a key skew of 1.08 and a publisher skew of 1.38, had a quieter host:

| Figure | `00d058a6` | `92a23a52` |
| --- | --- | --- |
| Operations not completed | 0, 0, 0 | 0, 0, 0 |
| Read p99, ms | 91, 29, 28 | 31, 31, 29 |
| Write p99, ms | 132, 87, 84 | 94, 94, 90 |
| CPU of all nodes per operation, µs | 99, 92, 88 | 93, 96, 93 |
| Core-seconds that the host withheld | 32, 3, 1 | 3, 9, 17 |

The fixes may cost up to about 5% of the CPU and 7 ms of a write's p99, which is within the release's own range.

Against the baseline, `scenarios/woodvale.yaml` ran for 30 s with 100,000 keys, a key skew of 1.12, a publisher skew of 1.05, `attest: on_close`, a fork at 3 s and a cheat at 29 s:

| Figure | `a8e1a36` | `109e42ed` |
| --- | --- | --- |
| Operations not completed, of 1,920,000 | 0, 969,912, 0 | 0, 0, 0 |
| Read p50, ms | 13, 26,374, 11 | 15, 17, 14 |
| Read p99, ms | 8,372, 27,448, 3,246 | 277, 320, 315 |
| Write p99, ms | 7,265, 18,388, 1,917 | 155, 189, 175 |
| CPU of all nodes per operation, µs | 138, 139, 148 | 86, 93, 83 |
| Cheat to conviction, s | 9.9, 9.6, 9.3 | 6.5, 6.5, 6.1 |
| Core-seconds that the host withheld | 9, 495, 2 | 10, 7, 1 |

The baseline's second run also failed to inject its fork. Every other run passed its checks.
