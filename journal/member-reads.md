# Reads without the provider

## Problem

After a conviction, or with the servers gone, every read failed until a migration had ended, although f + 1 honest aggregators hold every confirmed record.
A read from them must miss no confirmed write, return nothing that a migration drops, and respect a revocation that is made while the provider is gone.

## What a member signs

| Option | Result |
| --- | --- |
| Each member signs a root of nonces and its head, and sends a state proof. The client links the heads, and finds one under all that has the record | The first design, never built. The trie proves only the latest state, and members differ by a few ticks, so linking needs a second round trip. The proofs add no safety, because only the members vouch for the state roots |
| Each signs only the record's hash | Unsafe. A provider can propose one write at different positions of two branches. 2f + 1 members then agree, although no head with it can be confirmed, and a migration may prefer a third branch. The mutant `member read ignores the branch` is this option |
| Each signs the record's hash and the head that ends with its entry | Chosen. Members on one branch name the same head without any exchange, however far each has replayed |

A member that loaded a listing does not know an old record's position, and hashes are pruned. So a member that knows the entry to be confirmed signs the zero head, which matches any.
A faulty member gains nothing by that, since it could sign any head. If an honest one says so, it is true. Otherwise f + 1 honest members have one branch.

Members do not batch nonces. A signature costs less than the HTTP request of an independent client, and a gateway joins its own reads every 2 ms.

## A wrong guess

I assumed that a restarted member may answer once its log contains the last heads of 2f peers, whatever conflicting views it holds: after a conviction it always holds the victim's.
The simulator refuted that in 5 of the first 200 seeds, all with the schedule "disk losses between two branches". Members 0, 1 and 2 confirm a write. Member 1 loses its disk and replays the side branch of member 3.
Member 2 does the same, and finds the heads of 1 and 3 in its log, as member 1 then finds those of 2 and 3. All three returned version 9 after version 16 was confirmed.
Cosigning survives this only because the recovered view of the main branch suspends it.

So a member must once have had no missing view while it knew of no evidence, or else contain the heads of all its peers. The cost is that a member which restarts after a conviction answers only once every peer has been up.
Neither the manual nor `status` said so. The rule stays, since every weaker one that was tried gave stale reads, and both now name it.

The simulator's check had a flaw too. It took any agreeing member's position for that of the result, and failed when two members knew the write to be confirmed and the third had it on another branch. That result is right.

## Pending deletions

The member reads its records first and asks the core afterwards, under the core's lock, for the claims. In the other order, a retirement between the two could return a write beyond the last head.
The core locates the records again, because a deletion could be applied and dropped in between.

The last head signs every deletion that no confirmed head has applied, and not only those that the member's log lacks: a migration may prefer another branch than that member's.
`migrate` applies revocations last, or they would invalidate their publishers' own deletions.

## When to switch

Racing each slow read against the aggregators would abandon every download that takes over a second. A probe for the record alone tells a slow transfer from a silent provider, and one probe serves all reads.
A provider that answers the probe and withholds only the value still fails that read. An independent, model-run test reproduced that only in TypeScript: a Go client's probe never reached a proxy that was still sending the value, timed out, and moved the read to the aggregators after 2 s.

## Numbers

One gateway, 100,000 keys of 64 bytes read uniformly on 256 connections. The gateway, `wrk` and a devnet share 8 cores of an AMD EPYC machine whose other cores were busy. The ranges cover three alternating runs of 10 s of `benchmarks/fallback/run.sh`.

| Source | Reads/s | p50 | p99 |
| --- | --- | --- | --- |
| Provider, with a stored receipt for each read | 3,299 to 4,731 | 50 to 67 ms | 135 ms to 1.14 s |
| Aggregators | 12,573 to 13,845 | 17 to 18 ms | 37 to 46 ms |
| Aggregators, for 90 s from the provider's pause on | 13,161 | 18 ms | 1.17 s |

No read failed. The verdicts of the 30 s epochs came 27 to 30 s apart, and the first `unverified` one after 38 s.

The first version carried 17,557 to 24,071 reads a second against a target of 10,000, so it was not tuned.
A later build, with forced deletions and the new admission rule, carried 12,573 to 13,845. Reads from the provider fell too, from 6,469-7,093 to 3,299-4,731. The machine was shared, and the cause was not isolated.
It beats reads from the provider by about three times. The likely causes, not profiled, are the batches and that it stores no receipt. The TypeScript bundle grew by 1,622 gzipped bytes.
