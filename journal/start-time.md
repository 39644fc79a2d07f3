# The start of an aggregator with 10 million keys

**Problem.** `saved` and verdicts should resume within 15 s after all aggregators restart. The ledger's finality takes 6 s of that. Since [the complete size](bug-restart-stops-saved-and-verdicts.md) is stored, the rest is almost only `directory.Open`, which rebuilds the trie and checks every record against the state root.

## Where a start spends its time

One store with 10,000,000 values of 64 bytes (4.4 GB), on 6 cores of an idle machine. The CPU profile is flat: SHA-256 has a fifth, and the trie's inserts, decoding and Pebble about an eighth each.

| Phase | Seconds | CPU seconds |
| --- | --- | --- |
| Pebble, the commit log's tail and the registrations | 0.13 | 0.1 |
| Stored records | 2.2 | 10 |
| Entries whose records may be deferred | 2.5 | 13 |
| The trie's hashes | 0.9 | 5.4 |

## Options

Three runs each, alternately. Cold means that the files were dropped from the page cache.

| Change | Warm, s | Cold, s |
| --- | --- | --- |
| Base | 5.7, 5.6, 6.0 | 7.1, 7.3, 6.5 |
| More tasks than cores | 5.2, 4.6, 5.3 | 6.6, 6.4, 6.3 |
| A ballast of 256 MiB | 5.0, 4.7, 5.3 | 5.8, 5.6, 6.8 |
| **Both** (chosen) | 4.8, 4.4, 4.5 | 5.9, 5.2, 6.1 |
| Chunks of 16,384 entries | 5.5, 5.0, 5.0 | 6.2, 5.9, 5.8 |
| All three | 4.9, 4.3, 4.4 | 5.2, 5.0, 5.3 |

- The larger chunks were rejected, because each could hold 512 MiB of inline values.
- The base already hashes a record's stored bytes without encoding it again, and hashes the shards on 16 goroutines. The first, with a larger cache of signers, took a whole node's start from 8.0, 7.9 and 7.5 s to 7.1, 7.9 and 7.3 s. The larger cache was dropped, because its misses were 5% of the profile.
- A stored copy of the trie was not built. It would be about 1.5 GB to write periodically and to read, so a start would still grow with the directory, and it would no longer check the records before the node cosigns.

## In a cluster

All four aggregators were killed and started together, each on 6 cores of one idle machine with one disk, under 200 puts a second. A verdict was due at their start. The times are from the start of the processes, and `saved` is that of all writes before the outage, in steps of 1 s. `73e681da` wrote the data, and the commits alternated.

| Keys | Seconds until | `73e681da` | `f63bdb3e` |
| --- | --- | --- | --- |
| 1,000,000, cold | Three cosign | 1.3, 1.3, 1.4 | 1.2, 1.2, 1.3 |
| | `saved` | 8.2, 8.0, 8.2 | 7.9, 8.2, 8.2 |
| | The verdict | 8.5, 8.5, 8.6 | 8.4, 8.5, 8.6 |
| 10,000,000, warm | Three cosign | 8.1, 7.9, 7.5 | 6.3, 7.5, 7.6 |
| | `saved` | **15.1**, 14.2, 14.5 | 13.2, 14.3, 14.3 |
| | The verdict | 15.0, 14.5, 14.0 | 13.6, 14.5, 14.0 |
| 10,000,000, cold | Three cosign | 10.2, 9.2, 10.3 | 9.0, 10.0, 8.6 |
| | `saved` | **16.2, 15.2, 17.4** | **15.1, 16.2, 15.3** |
| | The verdict | **17.0, 15.5, 17.5** | **16.1, 17.0, 16.0** |

The gain of a fifth for one store shrinks to about 5 to 10% here, and the ranges overlap. Four starts at once take 30 to 39 CPU seconds each, against 25 for one alone. **A start is still linear in the keys,** and misses the target with 10 million from a cold cache.

## An outage across an epoch's end

If the aggregators are down during the first half of an epoch's window, they extend it by a third of an epoch, for the clients' retries (`Core.extendWindow`). That epoch's verdict then came 17 s after they served, with 2,000 keys, while `saved` resumed after 6 s. This was left as it is: without the extension, those attestations would wait a whole epoch.

`TestStartCostsNoMoreForALargerDirectory` is the expected failure. It counts the reads of a start after no change.
