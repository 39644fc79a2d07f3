# A key's history, and watching a prefix

## Problem

A key was swapped and restored while its owner was offline, and nothing showed afterwards who had written what.

## History

A valid log has one entry for each version of a key, and a forced deletion names the version that it replaced. So inclusion proofs of consecutive versions under one confirmed head prove a complete history,
with the routes that already existed. Scanning the log would transfer 100 GB for each day. The cut-off cannot be proven, since a pruned entry leaves only its hash.

## Watch

| Option | Assessment (by argument) |
| --- | --- |
| The server filters by prefix | It could omit a change, and no proof covers a prefix |
| Poll a listing | Misses a swap that is undone between two polls, which is the case that matters |
| Read every entry and filter locally (chosen) | Complete, at about 1 MB a second under Woodvale's load |

The cursor is a frontier, not an index, so each page is verified as an extension of all earlier ones and as a prefix of a confirmed head.

A mirror keeps only the state and the unaudited entries, so it cannot answer for pruned versions or earlier logs. That is not built.
