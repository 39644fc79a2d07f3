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
