# A cosignature covers values

**Decision.** An aggregator has one store. A value of up to 32 KiB is in the append and the sync of its entry, and a larger one is represented by its availability certificate.
The replay refuses an unsaved entry with neither. The leader always streams those values, and paces writes by bytes. This replaces [the separate value store](aggregator-values.md).

## Problem

After the loss of the provider, `migrate` had to delete keys in 4 of 9 trials, because a confirmed read can return a value that no aggregator has. [Three patches](bug-confirmed-values-lost.md) did not close that.
A prototype that made cosigning wait for the second database had 3 to 8 times the read latency: it added a second sync, and a busy leader left the values out, so the members fetched them along a tree.

## Entries that still lack their values

A listing, a move into group 0 and the data of earlier releases all leave entries without values.

| Option | Result |
| --- | --- |
| Rewrite those entries and records | Rejected on paper. The stored records of an earlier release are ahead of the saved head, whose state a migration needs, and a crash must not lose cosigned entries |
| Truncate the log to the end of its values | Rejected on paper: it drops cosigned deletions |
| Treat each as a missing blob | Rejected on paper: a file and a sync for each of a million values |
| Replay any entry, and let only the cosignature wait | Rejected on paper. A faulty peer that answers first with bare entries would put every write on the slow path |
| **A row by key hash and version, only for a value that arrives after its entry** | Chosen. The import of an earlier release's values is then a copy that can be repeated, and the replay never writes such a row |

The same argument makes the replay verify a certificate before it accepts one. The core verifies it again, because only it knows the configuration in which it cosigns.
It ignores a missing value that a later write has replaced. Otherwise a value that is lost everywhere could never be overwritten, since that write needs a cosignature too.

The state at the saved head used to be the second database. Now the rotation of the records stops at the saved size. A listing used to extend the rotation's index to the end of the log,
which would have stored unsaved records, so listings have their own copy of that index.

**Costs.** Replaced small values stay for `entry_retention` instead of 2 epochs. The leader sends four copies of each, which [an earlier design](stream-uplink.md) had avoided; that case was not measured again.
A successor's members cosign nothing before they have its initial values. An `ok` report waits for the large values that the member is still fetching.

## Pacing

The old window allowed 64 MiB, which is 107 s at 5 Mbit/s. A fixed small window would limit distant members instead, so it is 64 KiB plus what the members replay in 100 ms or two round trips.
The round trip is sampled only behind a short backlog, because a full link would otherwise raise its own window.

A devnet ran in a network namespace, with `htb rate 5mbit` and a queue of 64 KB before each aggregator's public port. One `import --wait receipted` ran beside a loop of `get`, whose median was about 100 ms in every run.
Each row is one run on shared cores.

| Build | Values | Import | Bytes on one link | Slowest `get` |
| --- | --- | --- | --- | --- |
| The window alone | 1,500 of 4 KiB | 25.5 s | 10.2 MB | 6.2 s |
| With the two fixes below | 1,500 of 4 KiB | 17.4 s | 7.0 MB | 1.1 s |
| With the two fixes below | 15,000 of 64 bytes | 13.3 s | 4.5 MB | 0.8 s |

The wrong guess was that the window suffices. A request is admitted whole, and one of 1 MiB keeps a stream silent for 1.7 s. By the code, the leader then announces a partition, a follower sends the entries again, and the members poll for them too.
So the timeouts of a push now grow with its size, and a member does not poll while the leader queries its progress. The two were not measured separately.
Two earlier runs were invalid: the loopback's packets of 64 KB exceeded the queue.

Reads still wait for the whole of one request.

## Migration

A migration also takes logs beyond what can have been confirmed, and those may come from nodes that hold no values. It now drops such a put if nobody provides the value.
It still refuses to drop one that may have been confirmed, because after the loss of more than f members that would bring back a revoked value.

`TestLongMigrationLosesNoConfirmedValue` with `-provider-losses 30` killed all servers under values of 64 bytes to 16 MiB, with one aggregator down.
All 30 migrations needed no flag. The trials had 13000 confirmed puts and 19562 returned values of 6584 keys, and each key had its last such version or a later put.

## A deadlock with signing last

A server answered `/v1/records` only once it had a checkpoint of those records. Members that lacked values needed that route before they could cosign, so two tests that open data of earlier releases hung.
Without a cosigning quorum the server now waits only for the agreed head.
