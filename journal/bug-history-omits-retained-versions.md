# `history` called retained versions pruned

**Found by** an independent, model-run test of revocations.

**Symptom.** A key had 1,150 versions, and forced deletions had skipped each multiple of 64. `history` exited 0 and said that version 110 was pruned, while the servers still had it. A thief could so hide earlier writes in a minute. 65,500 plain puts had the same effect, and their history took over 30 minutes.

**Cause.** The search follows a link to the previous write, or to the last multiple of 64. It gave up after 1,024 steps, and reported that as `pruned`.

| Option | Assessment |
| --- | --- |
| Report "try again" at the limit | It is true, but the version stays unreachable |
| Move the skip link when a deletion passes a multiple | It helps neither stored logs nor plain puts |
| Links with logarithmic distances | Each write would have to read an older entry, or the trie would grow by several links a key |
| No limit, and a cache of positions (chosen) | Only the first search is long, and no format changes |

**Fix.** The search ends only at the version or at a pruned entry. A long one caches every 16th position, for 1,024 keys with 2,048 positions each, and the next one starts at the nearest.

**Cost.** Up to 50 MB. The first search for the oldest of 10 million retained versions reads 156,000 entries. No search runs on the apply loop or under a core's mutex.

**Tests.** `TestFindWriteReachesEveryRetainedVersion`, `TestLinkCacheIsBoundedAndKeepsTheOldestPosition`.
