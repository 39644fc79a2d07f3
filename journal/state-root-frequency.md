# A state root per entry, or one per several entries

**Decision.** Every entry holds its state root, which keeps evidence at two entries and two proofs. A root per batch would save at most 2 µs a write at Woodvale's batch sizes.

## Problem

Every entry holds the state root after it, so each write rehashes its whole trie path: about 21 hashes at 1,000,000 keys.
A root per batch would hash the shared top of the trie once. The price is evidence: `invalid_entry` would have to carry every
write between two roots, with a state proof or two for each, and it must fit in one ledger transaction of 40 KiB.

## Measurement

`applyWithOneRoot` in `internal/directory/trie/benchmark_test.go` is the alternative: it sorts the batch and hashes each changed
node once. It exists only in the benchmark; the protocol was not changed to match.

```
GOMAXPROCS=8 go test ./internal/directory/trie -run xxx -bench Trie -benchtime 0.4s -keys 1000000
```

Wall time per write in µs. Uniform keys, one run each, on a shared 32-core AMD EPYC VM that was running other work. Three repeats
of the first figure gave 8.2 to 10.0, so differences under 20% are noise.

| Keys | Batch | Root per entry, serial | Root per entry, 16 subtrees in parallel | Root per batch, serial |
| --- | --- | --- | --- | --- |
| 1M | 16 | 8.6 | 12.3 | 8.6 |
| 1M | 128 | 9.3 | 7.0 | 7.9 |
| 1M | 512 | 8.5 | 4.4 | 8.9 |
| 1M | 4,096 | 10.0 | 2.9 | 7.0 |
| 10M | 16 | 11.2 | 14.4 | 12.7 |
| 10M | 128 | 11.7 | 6.4 | 9.9 |
| 10M | 512 | 10.6 | 3.8 | 11.7 |
| 10M | 4,096 | 12.0 | 2.7 | 10.2 |

A batch of n uniform writes shares about log2(n) levels, so the hash count alone predicts a saving of about 15% at n = 16 and 55% at
n = 4,096. The measured saving is nothing at 16 and 15 to 30% at 4,096. The likely reason is that the shared levels are the cheap ones,
which stay in the processor's cache, while the sort and the misses near the leaves remain. Skewed keys would share more; that was not measured.

## Reasons

Keep a root per entry. At 4,000 writes a second a 4 ms batch has 16 writes, and 160 at ten times that. There the alternative saves at
most 2 µs of a write that costs a server 27 to 38 µs in storage, plus its signature check. Evidence stays at two entries and two proofs.

The serial dependency between roots does not limit throughput either: only the top 4 levels are hashed in order.

## After batched hashing
