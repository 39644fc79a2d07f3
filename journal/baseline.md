# The baseline

**Decision.** The tag `baseline`, commit `a8e1a36965f5cf67238ea0c7dab03e5bdefb73ca`, is what [the first release](first-release-figures.md) was measured against. Later work is measured against that release, `ec8cefd`.

## Figures

`scenarios/woodvale.yaml` cut to 65 s, with its forks and with its stale read moved near the end. An otherwise idle 32-core AMD EPYC VM,
HTTP over TLS, `quorum` finality. Every check passed and all 4,160,000 offered operations completed in each run.

| Validators | 7 | 31 | 7 |
| --- | --- | --- | --- |
| Attestation to final conviction, s | 6.1 | 6.3 | 6.0 |
| Read p99, ms | 5,939 | 784 | 621 |
| Write receipt p99, ms | 554 | 308 | 239 |
| A boundary's attestations acknowledged, s | 7.8 | 6.0 | 4.9 |
| Write to `saved`, p99, s | 13.5 | 13.1 | 13.3 |
| CPU per operation in µs: servers | 98 | 104 | 105 |
| aggregators | 61 | 65 | 65 |
| validators | 2 | 13 | 2 |
| clients | 191 | 183 | 185 |

The longest time from an operation to its verdict was 50 s. In the first run the VM waited 310 s for its host's processors.
The demo took 24 s on 2 cores, a few commits earlier.

## What was wrong with it

- The Go SDK's first example printed a write's state straight after `Put`, which races with the mock cluster: it failed 17 of 40 runs.
  The other tests passed.
- Replacing aggregators during a partition could make a cheated epoch `consistent`. The deterministic simulator found it
  ([deterministic-simulator.md](deterministic-simulator.md)), and the independent check found more ([independent-check.md](independent-check.md)).
- On a machine with other heavy jobs, the same scenario reached only 45,000 operations/s.
