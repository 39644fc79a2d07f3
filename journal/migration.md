# Migration, the mirror, import and export

**Decision.** A migration retires the log on the ledger and at the aggregators at once, and replays the saved writes, every branch under the aggregators' last heads
and the mirror's other entries into the successor's initial state. It needs no mirror and no server. The next section has the reasons; later ones predate aggregators that hold values.

## Confirmed writes, and no mirror

A confirmed write is under the last head of at least one of any 2f+1 aggregators, but nothing says which. All options were judged on paper.

| Option | Result |
| --- | --- |
| The largest last head | Wrong: one faulty aggregator and the provider supply a longer branch without the confirmed revocation |
| The largest head that f+1 contain | Wrong: only one honest responder need have cosigned the write |
| The valid writes of every branch that extends the saved head | Chosen. Two writes of one key and version stay undecidable when two heads stand against two, so the branch with more heads wins and the other write is listed |

The earlier fallback took the records on which f+1 aggregators agree. That fails while a hostile provider keeps appending, and has no values. Waiting for a listing to be saved, as `export` does, fails when the provider is dead,
because the aggregators' last entries never will be. A migration now accepts a listing whose head extends the saved one and whose last entry f+1 aggregators serve, and the fallback is gone.

A mirror export first was to stop at the last saved size that the mirror had seen. A write can become saved after the mirror stops, and released mirrors never stored that size, so the export takes every valid write instead.

## Where the later writes go

A successor starts from the last `consistent` state, but writes saved after it must survive: one of them may be the
revocation that the provider tried to hide.

| Option | Result |
| --- | --- |
| Register the consistent state, then submit the later writes to the new server | Rejected on paper. Between the two, clients read revoked keys with valid proofs. The new provider could also delay the replay, and no rule would convict it |
| Put a "not before size N" rule into clients | Rejected on paper: a new rule in two SDKs, and the server picks what the first N entries are |
| Replay first, and register the root of the result | Chosen. There is no window, and the owner's signature covers the replay |

That left a race. The old log goes on saving writes while the state is built and the registration becomes final; during a key
rotation it even reaches `consistent`, after which a client forgets the write.

| Option | Result |
| --- | --- |
| Accept a registration only if it names the current saved head | Rejected on paper. Every read appends a tick, so the head moves every 3 blocks, and a hostile server could prevent a migration for ever |
| Rely on the writers' outboxes | Rejected: a writer that saw `saved` may never run again |
| A `Retirement` transaction that fixes the saved head first | Chosen. It costs one more wait for finality and one boolean of contract state |

Retirement cannot be undone, so the command builds the state once as a trial before it. An honest server refuses writes when the
tip has the retirement, about 12 blocks before the command's last catch-up, so a rotation also carries over every write that was
only receipted. `TestKeyRotation` writes and reads throughout.

Aggregators could already load a successor's initial state from a server's listing. That works only if no write is applied before
the listing ends, and clients resubmit their outboxes at once; afterwards there is no audited root to load against, because no
aggregator has loaded. They therefore get the file too.

## A saved write without its value

Aggregators hold entries but no values, so with a lagging mirror and no provider only the hash is known.

- Keeping the previous value serves a superseded key as current. Rejected.
- Keeping the record without a value makes reads fail for ever, and every store would need a third kind of record. Rejected.
- An owner-signed tombstone of the next version reads as absent, and the publisher can write again. Chosen.

It needs `--delete-missing-values`, because a provider that is merely down looks the same and the deletion loses saved data. One cost: a
publisher's outbox that still has the value finds its write superseded, and does not restore it by itself.

Aggregators prune audited entries after an hour, so a mirror that was off for a day cannot get the entries at all. Their records are
usually ahead of the saved head, so no final root verifies them. The fallback takes the records on which f + 1 agree.

## What the mirror stores

The first idea was to follow only the saved log, which has no forks and no invalid entries. It fails on a plain crash of the provider:
commitments that are already in blocks become saved seconds after the last server has gone, and their values were never fetched. So the
mirror takes every signed page at once, as a file, and replays pages into its store only up to the consistent size. A page of a
losing branch is kept until the store passes it, because the saved branch may hold the same values. Two full stores, one audited and one at
the head, would have doubled disk and replay time, and the second would need a rollback.

## Import and export

Import has no progress file. It reads each key's verified value hash and writes the difference, which also resumes on another machine
and after the input has changed. Naming version 1 as known keeps the values of a first import out of the reads. A client keeps each
write until its epoch is consistent, 1 GiB at most, which would have limited large values to 1 GiB an epoch; since the input is the
durable copy, each worker replaces its client after 4 MiB and the command waits for `saved` instead. `encoding/json` replaces invalid UTF-8 and
lone surrogates without an error, so lines are parsed with the stricter `go-json-experiment/json`.

Export loads the listing into a temporary store, since pages are not a snapshot and nothing is known to be complete until the root
matches. Escaping inside file names (`%2E%2E`) was rejected: an import could not tell an escaped name from a literal one.

## Measurements

1,000,000 keys of 256 bytes, a default devnet, and a 32-core VM that other jobs kept at a load average of 55 to 280. No quiet run was made,
and no comparison was repeated, so the runs below do not compare settings reliably.

| Run | Wall time | User, system CPU | Load average |
| --- | --- | --- | --- |
| import | 49.5 s | 68 s, 10 s | 78 |
| import | 80.6 s | 64 s, 9 s | 151 |
| import while a mirror follows | 128.1 s, above the 120 s target | 66 s, 8 s | 125 |
| export, 8 file writers | 95.6 s | 55 s, 130 s | 132 |
| export, 2 file writers | 207.5 s | 58 s, 278 s | 107 |
| export from a mirror to tmpfs | 53.8 s | 21 s, 30 s | 250 |

The 130 s of system time looked like contention of 8 writers on one directory's lock. One run with 2 writers did not support that: it used more. A
single-threaded loop that only creates 100,000 files took 28 s (12 s of system time) on that ext4 disk and 1.4 s on tmpfs, so the file system is the limit,
and 8 writers stayed. The mirror was never behind the saved head at a verdict during the import.

## A second pass on speed

The machine was at a load average of 70 to 190 throughout. The command-line runs had 150,000 or 250,000 keys, for lack of disk space.

| Change | Measurement | Before | After |
| --- | --- | --- | --- |
| Import keeps 64 batches in flight instead of 16. It used 1.4 cores and waited for three round trips a batch | 250,000 keys with the wait for `saved`, about 8 s; alternating | 17.9, 19.6, 18.1 s | 15.1, 16.9, 16.6 s |
| Export to JSON Lines | 250,000 keys, one run each | 20.4 s as a tree | 4.2 s |
| A migration computes the state root by updating the mirror's trie and undoing that, not from a scan of every record. It does so three times, twice while writes wait | 1,000,000 keys, 100,000 of them changed; alternating | 3.8, 3.3, 2.8 s | 0.9, 0.9, 0.9 s |

The tree export was left as it is, because one directory's lock bounds it. Creating 120,000 files of 256 bytes in one directory on ext4, twice each:

| Writers | Seconds | System CPU |
| --- | --- | --- |
| 1 | 4.9, 5.3 | 5 s |
| 8 | 4.8, 4.0 | 25 to 32 s, nearly half of it spinning on that lock |
| 8, with a mutex around the creation only | 6.4, 6.3 | 8 to 9 s |

So the first suspicion above was right about the system time, and wrong that it cost wall time. The sync adds 1.3 to 2.4 s, which makes about 50 s for a
million files in one directory. The 28 s for 100,000 files probably had another cause: this ext4 has no journal, and its inode allocator then skips
recently deleted inodes one by one (`recently_deleted` led a profile taken after a large deletion).

Not built: fetching a listing's next page while the last is stored. The whole export takes 17 µs a key without it.
A mirror beside an import of 150,000 keys had audited every key at the first verdict that covered them. Loading an initial state of 1,000,000 keys takes 3.4 s on 8 cores.
