# Values at the aggregators

This design was replaced by [values with their entries](values-with-entries.md), apart from object storage and the cap.

**Decision.** An aggregator keeps values in a second database beside its log: a journal of recent entries with their values, and one record per key below the journal. Small values arrive in the stream, and the others by
`/v1/entries` and `/v1/records`. The owner's cap is the key `_max_stored_bytes`.

## Problem

A provider could discard a value, the write still became `saved`, and the SDK then deleted the only copy. Holding values must not delay the replay, on which cosignatures wait, and released aggregators have a log without values.

## Options

Only the chosen design was built. The others were rejected by reading the code.

| Option | Why not |
| --- | --- |
| Open the log store with values, as a server does | One value of 16 MiB, or a withheld one, stops the replay. A released store would have to be rebuilt |
| Values in the log's database, under other keys | They share its write-ahead log, so a cosignature's fsync waits for their bytes |
| One row per key and version | A random insert and a random delete per write, and rows leak when a listing skips entries |
| A new route for values only | Saves resending entries, but an upgraded aggregator would report a released, honest server as withholding |
| **A journal, compacted into one record per key once saved** | Chosen. Writes are sequential, compaction is sorted and skips superseded writes, and a key cannot leave garbage |

A node that lacks old values scans its own records and asks for the page after the first one without a value, so a source can neither omit nor forge one. A key that is rewritten meanwhile is left to the journal. The node
therefore claims no commitment below the last such write (`FirstCompleteSize`); a single "values up to size N" would have claimed values that it never fetched.

Object storage is off by default because it needs a bucket. It moves values above 32 KiB off the disk, and never deletes superseded ones.

## The cap

In `LogConfiguration` it would break released clients, which decode that strictly. In a server's file, the provider would set it, and replicas with different files would compute different roots. As a record that only
the owner can write, it is part of the state, so `Sequence` stays a function of the log, and a migration carries it over. There is no default cap: a released replica would accept a write that an upgraded one refuses.
