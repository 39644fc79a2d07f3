# Reading many keys

**Decision.** A request has up to 1,024 keys, as a batch subtree of ordinary 64-key leaves. The server encodes a trie node that the client can derive as an empty sibling. No message has a new layout.

## Problem

A read had at most 64 keys, each with its whole path. Evidence and verdict files of the first release hold at most 64 key hashes per observation, and its clients decode strictly, so one larger leaf was not possible.

## Options

A separate multiproof message would need a second verifier, and a conversion to single proofs for evidence. Restoring the omitted siblings and then verifying each proof as before leaves soundness where it was:
a wrong restoration can only fail. It hashes each shared node once per key, which was not measured.

Only the confirmed route and requests above 64 keys get the short form, because no client of the first release sends either. A `background` read of 2 to 64 keys therefore still has complete paths.

## Measurement

For 500 keys of a directory of 100,000, the responses had 396,800 bytes besides the values in 8 requests of the first release. They now have 238,583 bytes in one, its confirmation included.
Both figures include each key's record and endorsement. One publisher's endorsement is still repeated for each of its keys.
