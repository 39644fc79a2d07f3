# Gateway, dashboard, tiles and verdict lookup

**Decision.** Every gateway request is a verified read, and its cache keeps only bytes that such a read has validated. Validators index verdict records by label, and listings read pages backwards. A large value has its own bucket in a client's state.
The timings are of the first release.

All timings are from a shared 32-core AMD EPYC VM under other jobs' load.

## Gateway

**Problem.** A TUF client cannot attest, and an ordinary cache in front of it would serve stale values that no attestation covers.

- Every request is a verified read. A cache with a lifetime was rejected without being built, because the gateway itself would then
  serve unaudited stale reads. The cache keeps only bytes, and `GetIfChanged` confirms them. A 16 MiB response takes 19 ms, against
  11 ms for 64 bytes. The uncached gateway was not measured; `tallyrod get` of that value took 256 ms, against 72 ms.
- A version number does not identify a value across a migration, so a cached value is also compared by hash, and the ETag is the hash.
- A reserved path for metrics was the first plan. The owner may write any key, so they got their own port.
- `Client.CheckViolation` ignored a conviction until the next operation, so an idle gateway would have stayed ready. It now follows
  the Network's state.

## Verdict lookup

**Problem.** `verdicts` and `verdicts export` read every ledger record: 21 million a year at one every 1.5 s.

| Option | Result |
| --- | --- |
| Bisect on `Progress.DecidedEpochs` | Not built. Records carry no conviction count, and a page without records of a log does not say on which side they are |
| Links between verdict records | Not built. It changes a signed format and both SDKs |
| Validators index records by label | Chosen for `export`: one call. The client verifies the proof and the label, so a validator can only deny a record |
| Read pages backwards from the end | Chosen for listing: the last 100 by default, `--all` for the rest |

`go test ./internal/operations/verdicts -run - -bench List`, three runs against a stub validator:

| Epochs | Every record | The last 100 |
| --- | --- | --- |
| 200 | 37 to 47 ms | 37 to 54 ms |
| 20,000 (a week) | 2.7 to 2.9 s | 39 to 42 ms |

The first benchmark of listing never finished. Its stub validator hashed the whole list again for every page's proof.

## Large values in the client's state

**Problem.** `tallyrod put` of 16 MiB took 1.2 to 2.2 s, while `get` took 0.26 s. `strace` showed a state file of 285 MB for 9 values,
and several commits that each took hundreds of milliseconds between their syncs. bbolt rewrites a whole leaf for any change, and the
values shared leaves with the session and the outbox.

A value of 16 KiB or more now has a nested bucket to itself. Both binaries ran alternately, 7 times each, on 8 cores; each has one state
directory for all four commands. Medians and ranges are in ms.

| Command | Shared leaves | Nested buckets |
| --- | --- | --- |
| `put`, 16 MiB | 1,062 (977 to 1,283) | 902 (813 to 1,260) |
| `put`, 64 bytes | 254 (234 to 283) | 91 (59 to 108) |
| `get`, 16 MiB | 329 (239 to 614) | 227 (177 to 331) |
| `get`, 64 bytes | 153 (126 to 183) | 71 (58 to 80) |

The state file shrank from 193 MB to 113 MB. The large `put` gained much less than expected, and its ranges overlap; the gain is in every other
command that follows one. The rest of its time was not profiled.

A wrong guess on the way: a `put` of 64 bytes took 1,072 ms in the first measurement and 155 ms later. It was not the write. In the
first seconds of a ledger no Progress record is final, so the check for a conviction waits 1 s for the aggregators. That is unchanged.

## Dashboard

- The page is plain ES modules. Trusted Types in the content security policy make the browser refuse any string as markup.
- One validator's report need not hold both branches during a fork, so the chain is the union of all reports. They are fetched only
  while someone watches.
- Seen in headless Chromium during `demo`: the list of orphans showed 5 of 8 with no sign of scrolling, and a 5 s average beside the
  load graph said 24 reads/s when the graph was at 0. The list now ends in mid-row, and the average is over 2 s.

## Tiles

The prefix holds the log ID, because tiles are cached for a year and a successor log may run at the same URL. Paths are parsed with
`golang.org/x/mod`, so that torchwood, the client in the test, is an independent implementation of them.
