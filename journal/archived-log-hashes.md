# Bounding the log's hashes on disk

## Problem

A client may return with a view of any age, and its proof needs the leaf hashes around that size. So every server and aggregator kept 32 bytes per entry for ever:
4.2 TB a year at Woodvale's load, for 207 MB of live values.

| Option | Assessment (calculated) |
| --- | --- |
| Expire views after a year | A returning phone could not tell an expiry from a fork |
| Keep only the frontiers of signed checkpoints | About 100 ticks a second, each with several hashes for both sides of its cut: under 10 times smaller, and receipts lose their inclusion proofs |
| Tile level 0 in the node's bucket, upper levels local (chosen) | 17 GB a year. Each returned tile is verified by its parent, so the bucket is not trusted |

An object has 256 tiles, one every 16 s at that load, and a reader requests one tile by range. One object per tile would be 1.4 million uploads a day.

## No read waits

The sequencer and the audit core read hashes on their own goroutines, so a blocking read would let one old view stall everyone during an outage.
The store returns `unavailable` instead, and the caller chooses: a handler waits and repeats, a server parks the call before its tick, and a core tries again later.

Anyone can name old sizes, which would use every load slot and evict the cache. Loads for views on the ledger therefore have their own slots and cache.

## The audit

An aggregator already handled views below its hashes: it asks the server for a proof, suspends itself after two requests, and reports `log_withheld` in the end.
Reusing that was the first idea. But anyone can replay an old checkpoint, and one cloud can hold every bucket, so an outage would have suspended every member and accused the provider.
An archived view is refused from clients, ignored in gossip, and only delays `ok` if the ledger has it.

The first version also refused a peer's summary with such a view. A core test with a restart during the outage showed that the member then never finished its recovery.

One unprovable view also failed the whole list of ledger transactions, with the server's commitment. That would have made an honest epoch `unverified`.

## Not solved

A new node still copies every hash through its peers, and uploads them again. A new aggregator [did so too slowly](bug-old-hashes-are-copied-too-slowly.md).
The simulator [got archived hashes later](lookups-of-log-hashes.md).
