# Protocol formats

**Decision.** Signed messages have one canonical binary encoding. A log's origin contains its descriptor's hash, a write signs the directory and not the log, and `saved` is decided on the ledger.
`saved` now also covers the values ([aggregator-values.md](aggregator-values.md)).

These choices depart from, or add to, the first architecture. The sizes are arithmetic from the layouts; measured ones are in
`docs/performance.md`.

## Encoding

Signed messages need exactly one encoding, a browser decoder of a few hundred bytes, and no reflection on the read path. Protobuf
has no canonical form, and deterministic CBOR needs a re-encoding pass to enforce it. `protocol/wire` has one method per message
that both encodes and decodes, so the two directions cannot drift. `FuzzDecode` checks that whatever decodes re-encodes to the
same bytes. Unsigned node-to-node messages use a CBOR library.

`transparency-dev/merkle` allocates a slice per hash, about 25 per receipt, so the 60 lines of compact-range arithmetic are our own
on fixed-size hashes. The tests compare them with `x/mod/sumdb/tlog`. The library was not benchmarked.

## The origin contains the descriptor's hash

Counterexample to a free-form origin: the owner registers a second log with the honest server's origin and key but another owner
key. Every real entry is then an "unauthorized write" under a valid checkpoint, and the honest server is convicted. With the hash in
the origin, the signature does not verify there (`TestHonestLogCannotBeJudgedUnderAnotherDescriptor`).

## Writes sign the directory, not the log

A successor log starts from the old state, and 2,000 publishers cannot sign their million records again. A write of version v
applies only on version v − 1, so replaying it into a successor is exactly the intended recovery.

## A conflict is proven by the entry that holds the version

The first rule was a read receipt showing a version at or above the submitted one. Counterexample: the server applies the write as
version 5, another client writes version 6, and the server answers "conflict" with a true receipt of version 6. The SDK retries as version 7,
and readers see the value twice, with no evidence against anyone. The response now returns the entry that holds version 5. That one
rule also covers the receipt and the retry.

## Receipt size

A plain receipt in a log of 5 million entries and 1 million keys comes to about 2,250 bytes, against a budget of 2 KB. Two changes:

| Change | Saves |
| --- | --- |
| The client keeps the frontier of its view, and the server omits that range | about 350 bytes, and 11 reads of old log hashes |
| The registration is sent as operation ID and signature; the rest follows from the record | about 85 bytes |

## `saved` is decided on the ledger

A saved write needs a final commitment and 2f + 1 aggregators that hold the entry. Off the ledger, each of 2,000 publishers would poll three
aggregators and verify three statements besides the finality proof. With `held` reports the contract counts the quorum, and a client verifies
one record from any one aggregator. It costs one more block of latency and about 3 ledger writes per second.
