# The checker's clock tolerance

**Decision.** `--clock-tolerance` applies only between operations of different history files. `check` fails if a cheat that its victim accepted left no violation.

## The problem

`check` twice reported no violation in a merged history whose stale read had been convicted, and passed. The tolerance was the suspect, but nobody had shown it.

Two `load` shards of the release, with one `stale_read` and 1,372 operations, reproduce it. One process records both the deletion and the victim's read, which starts 30 µs after the deletion returns.

| `--clock-tolerance` | Violations, release | Violations, now |
| --- | --- | --- |
| 0 | 1 | 1 |
| 1 ms, 10 ms (the default), 50 ms, 120 ms | 0 | 1 |

So the size of the history was irrelevant. The release's `linearizability` check passed in every row, because nothing compared the violations with the list of cheats.

## The change

Each operation carries the number of its file. The sweep keeps the earliest witness, and may now discard another one only if the first is earlier on every clock. The row stays at 48 bytes, since the outcome and the phase share a byte.
