# The outcome of a write

**Decision.** A key has one write in flight, and only a confirmed log can show that a sent write never applies. [The package comment](../internal/client/outbox/doc.go) has the rules.
This replaces the sharing of requests in [write-order.md](write-order.md).

## Problem

Independent, model-run tests found about twenty ways in which the SDKs dropped a write, reordered two, or reported a wrong outcome. They have five causes:

1. A write left the client before its predecessor had an outcome. A signature names a version and not a predecessor, so that write applied after whichever write took the previous version.
2. The provider's signature alone proved a conflict.
3. A write was looked up by its version, which changes.
4. A state was reported before the store had it.
5. The client gave up on an outcome that `/v1/holder` would have proven.

## Rules

1. **One write of a key in flight.** The pending writes of a key are a queue in call order, never in version order. Only the first is sent. The others are *queued*: signed and stored, but never sent.
   A call is not signed while an earlier call of that key still waits, so a retry after a conflict cannot overtake anything.
2. **Known version.** Each write stores the highest version of its key that the client knew when it signed, from a read or a receipt. Nothing is signed without one, not even version 1.
3. **Proof.** A sent write fails, is superseded or gets another version only on a *confirmed* response, under every policy. Another holder in an unconfirmed response counts as a refusal.
   A refusal is inspected by a read under `require`. If the key has a later version, `/v1/holder` and `/v1/proof` give the holder under that read's head. Only if the entry is pruned is the write `superseded`.
4. **Another client holds version v.** That write fails, and so does each later one whose known version is below v. A caller that still waits reads again, and keeps its operation ID.
5. **The client's own earlier write holds it.** The write moves up. A write never moves above a later one, and a canceled write is never signed again.
6. **Renumbering.** Whenever a write leaves the queue without applying, all queued writes behind it get max(previous version, known version) + 1 in the same commit. A conditional one fails instead.
   A client without the signing key stores the version with an empty signature, and the write waits for a client that has the key.
7. **Store first.** A new write and a final state are invisible until their commit has succeeded. After a failed commit, a new write that the store lacks is discarded with a definite error.
8. **Operation ID.** The outbox archives the outcome of each write that was reported as pending. For an ID that it lacks, another holder of the caller's version means an unknown outcome, never a failure.
9. **Successor log.** Saved writes stay saved. A confirmed write is receipted again if the successor has a later confirmed write of that client and key.
10. **`require`.** A wait for `receipted` proves the receipt's entry under a confirmed head.

## Options

| Option | Result |
| --- | --- |
| Keep several writes of a key in one request, and repair afterwards | If the first loses its version, the same request applies the second. The first must then fail although it is unconditional, or apply out of order. No client-side repair exists |
| Let the server skip a write whose predecessor in the request was refused | It trusts the server, and the skipped signature stays valid, so signing it again lets the write apply twice |
| No renumbering: a cancellation always writes the old value with that version | After status 413 it would write a value that nobody asked for, or turn an absent key into a tombstone |
| Remove the version cache | Every write would take two round trips, and none could be stored while the servers are unreachable. A stale version costs only a proven conflict, so the cache stays |
| Two commits for a new write, the first one tentative | A failure of the second commit is as ambiguous as a failure of one. Reading the record back decides it without another sync |

## Cost

- One key takes one write per round trip instead of 128. Different keys still share a request.
- A conditional write that expects version 0 needs a read first, unless the client has just read the key.
- While the aggregators cannot confirm, a write that lost its version stays `pending` under `wait` and `background` too.

## The model test

`TestOutboxMatchesItsModel` interleaves the steps of up to three calls and the resend loop with every kind of fault. The second release, with empty stand-ins for four new methods, fails 331 of its 500 seeds.
The present code passes 40,000.
`outbox-model.test.ts` does the same for up to three tabs of the TypeScript SDK. The second release fails 94 of its 150 seeds, and the present code passes 4,000.
Both models replace the verified exchanges by stand-ins, and neither forges a receipt of the client's own write.

## Hot keys

Woodvale's hottest key gets about 31 writes a second. A scenario with that rate (4 publishers, 2,000 keys, 503 writes and 500 reads a second, 60 s) ran once with each build, on a shared 32-core machine with a load average of 140 to 200:

| Build | Completed | Write to receipt, p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| Second release | 60,180 of 60,180 | 9 ms | 56 ms | 258 ms |
| One write of a key in flight | 60,180 of 60,180 | 21 ms | 497 ms | 1,221 ms |

That key has 6% of the writes there, and 0.8% in the full workload. The scenarios with 40,000 writes a second were not run. Their hottest key gets several times that rate, so expect its writes to time out.
