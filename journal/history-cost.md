# The cost of an epoch as the history grows

**Decision.** The cost of history is measured with short epochs, and on a busy machine against fresh clusters that run at the same moment. The runs are of the first release, and were not repeated with confirmation.

## Problem

Contract CPU, aggregator CPU and ledger writes per epoch should stay within 10% at 100 times the history. A 10-minute run of Woodvale's load only triples it.

## Method

`scenarios/long-history.yaml` has 4 s epochs, 2,000 keys and 1,000 writes/s. The report lists the nodes' CPU for each epoch's duration. On a quiet machine, compare early and late epochs:

```sh
tallyrod simulate scenarios/long-history.yaml --output-directory old
jq '(.cpu_seconds_per_epoch[1:4], .cpu_seconds_per_epoch[325:370]) | [(map(.aggregator), map(.validator)) | add / length]' old/report.json
jq '(.epochs[1:4], .epochs[325:370]) | [(map(.ledger_writes), map(.contract_hash_count)) | add / length]' old/report.json
```

On a busy machine, also run a copy of the scenario with `duration: 20s` during the last minutes, and compare its intervals 1 to 3 with the old run's at the same
moment. The two need about 7 GB of disk. The contract's CPU is not measured by itself: the validators' includes it.

## Results

Both runs passed every check, on a machine with a load average of 30 to 190.

**Paired**, at `849e6ad`, for 20 minutes with the default retention. The old devnet had 80 to 93 times the history of each of 7 fresh ones. Each cell is old / fresh, per epoch:

| Old epoch | Aggregators, CPU s | Validators, CPU s | Ledger writes | Contract hashes |
| --- | --- | --- | --- | --- |
| 241 | 1.78 / 1.82 | 1.35 / 1.36 | 116 / 107 | 348 / 269 |
| 250 | 3.37 / 3.58 | 1.75 / 1.74 | 116 / 113 | 349 / 265 |
| 257 | 2.87 / 2.84 | 1.65 / 1.59 | 113 / 114 | 326 / 286 |
| 262 | 2.93 / 2.97 | 1.49 / 1.49 | 113 / 116 | 333 / 284 |
| 268 | 3.02 / 3.10 | 1.55 / 1.52 | 110 / 114 | 333 / 283 |
| 274 | 3.22 / 3.25 | 1.58 / 1.50 | 113 / 115 | 339 / 299 |
| 280 | 3.21 / 3.19 | 1.52 / 1.49 | 117 / 109 | 360 / 272 |
| Range | -6 to +1% | -1 to +5% | -3 to +8% | **+13 to +32%** |

**Unpaired**, at `ffd1786`, the scenario as committed. The last column has about 120 times the history of the first:

| Per epoch | Epochs 1 to 3 | 100 to 124 | 325 to 349 | 350 to 374 |
| --- | --- | --- | --- | --- |
| Aggregators, CPU s | 3.07 | 2.78 | 4.52 | 3.93 |
| Validators, CPU s | 1.58 | 1.52 | 2.52 | 2.03 |
| Servers, CPU s | 4.35 | 3.99 | 6.68 | 5.80 |
| Ledger writes | 112 | 115 | 117 | 112 |
| Contract hashes | 286 | 338 | 367 | 340 |

Its CPU figures are 28 to 59% higher at the end, for all three roles together. I read that as the machine's other load, which moved the fresh devnets above
between 1.8 and 3.6 s, but this run cannot show it.

The hash count does grow, with the logarithm of the log's size, as consistency proofs do. The 60 further hashes take about 10 µs per epoch, beside
some 5 ms for the signatures of 115 transactions (both from unit costs), so I changed nothing.

### At `6470612`

The scenario with `duration: 32m`, and five copies of 20 s near its end, all on the same 8 cores of a shared 32-core VM at a load average of about 50. All six runs passed every check.
The old devnet had about 130 to 140 times the history of the fresh ones. Each cell is old / fresh, per epoch:

| Old epoch | Aggregators, CPU s | Validators, CPU s | Servers, CPU s | Ledger writes | Contract hashes |
| --- | --- | --- | --- | --- | --- |
| 388 | 2.47 / 2.47 | 1.49 / 1.43 | 3.04 / 2.86 | 119 / 114 | 377 / 293 |
| 395 | 2.50 / 2.54 | 1.56 / 1.50 | 3.10 / 2.96 | 118 / 115 | 370 / 296 |
| 402 | 2.53 / 2.62 | 1.62 / 1.55 | 3.03 / 2.86 | 114 / 120 | 361 / 313 |
| 408 | 2.45 / 2.50 | 1.46 / 1.41 | 3.03 / 2.87 | 117 / 112 | 377 / 293 |
| 415 | 2.47 / 2.47 | 1.56 / 1.45 | 3.04 / 2.91 | 122 / 114 | 387 / 293 |
| Range | -3 to 0% | +4 to +7% | +4 to +6% | -5 to +8% | **+15 to +32%** |

The same old run against its own first epochs, which ran beside other jobs than the later ones did:

| Per epoch | Epochs 1 to 3 | 100 to 124 | 325 to 369 | 430 to 469 |
| --- | --- | --- | --- | --- |
| Aggregators, CPU s | 2.81 | 2.81 | 2.64 | 2.85 |
| Validators, CPU s | 1.39 | 1.49 | **1.53** | **1.65** |
| Servers, CPU s | 3.50 | 3.68 | 3.43 | 3.69 |
| Ledger writes | 111 | 116 | 118 | 118 |
| Contract hashes | 290 | 345 | 362 | 359 |

The validators used more in all five pairs, so 4 to 7% is real growth; its cause was not profiled. Unpaired they rose by 10 and 19%.
