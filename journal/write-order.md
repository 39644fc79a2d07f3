# The order of a client's writes

**Decision.** A write behind a pending one of the same key is signed for the next version and stored at once, but is not sent until its predecessor has a receipt.
A write that no caller waits for never moves past another client's write. [The package comment](../internal/client/outbox/doc.go) has all the rules, and `internal/client/outbox` decides them without I/O.

## Problem

With `/v1/write` blocked on a devnet of the first release, `put K` and then `delete K` both printed `version 2: pending`. Each had read version 1 and ignored the outbox. Resending took the older one
first, so the deletion lost. A timed-out write is a signature that the server may hold, so the client cannot simply forget it.

## Options

Only the last was built. The others fell to a counterexample on paper.

| Option | Counterexample |
| --- | --- |
| Sign the deletion as version 3 and send both | Another device revokes the key as version 2. The server then applies our version 3, which may be a put, and the key is back |
| Let both compete for version 2, and sign the loser again | The put may be skipped although its caller was told that it is resent. Signing again needs the key, but `owner.yaml` and `client.yaml` share one state directory, so the next run may be a `get` with another key |
| Store the deletion unsigned | It needs the key later, too |
| Refuse the deletion while the put is pending | The put is published later, and the revocation is what the user has to remember |
| Sign version 3, store it, hold it back | None found. It costs one round trip per queued write after an outage |

Concurrent calls on one key still share a request with consecutive versions. They overlap in time, so any order among them is linearizable.

## A write that is too large

Status 413 is unsigned, and whoever sent it may have kept the write. Calling it `failed` would let a provider apply a failed write. Taking its version at once with the key's current value would
write something that nobody asked for, and would turn a key that was never written into a tombstone. So it has a state of its own, `withdrawn`, and the user decides whether to supersede it.

Requests are halved by bytes, not by count: one 2 MB value among 127 small ones is alone after one refusal instead of seven.

## Signing inside the core

The core signs under the client's mutex. With signing as an effect, a crash between the withdrawal of version 2 and the renumbering of version 3 would store a write that can never apply. Value hashing stays outside.
