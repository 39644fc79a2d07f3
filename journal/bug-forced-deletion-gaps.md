# Gaps in forced deletions and the minimum read size

**Found by** an independent, model-run test on real processes, and by reading the rules as a faulty member.

## A revoked publisher's put became saved

**Symptom.** Servers with `signs_unconfirmed` withheld a revocation. The members cosigned nothing and every epoch was `unverified`, but the publisher's puts still succeeded under `require`, 10 s each, as `saved` and confirmed. A migration starts from the saved head, so it would have kept them.

**Cause.** A suspended member went on reporting the commitments that it held. On an idle log it also reported `ok`, because one growth counts for at most 1 s of the 5 s that make it accuse.

**Fix.** A member reports no commitment beyond the size at which a deletion became due. If an epoch needs such a commitment, it reports `write_withheld`. Servers that sign only confirmed heads cannot be accused so, because 2f + 1 members have cosigned each of their commitments.

**Two gaps in that fix.** A member with a backlog must still report `ok`, since the deletion may be in that backlog, and the provider can cause one. A second independent, model-run test also found that a member dropped its limit when it learned of a retirement.
That precedes the retirement's block, so the migration that should remove the puts could save them first: the saved size went from 25 to 149 in a test of the cores.

In both cases the member now sends `ok` in the form without values. That decides the epoch and saves nothing, and the contract already had it. The limit on `held` no longer ends at a retirement.

## Two kept puts voided an acknowledged deletion

**Symptom.** A client under `require` put a key twice while no aggregator had the log, and the servers gave it unconfirmed receipts. Another client's deletion then ended with `ErrDeletionForced`. When the servers returned, confirmed reads showed the second put, and the deletion was in no outbox.

**Cause.** The [limit](forced-deletion-applies-once.md) assumed that an honest client has no two unchained puts beyond the members' logs. But a receipt ends a chain, whether it is confirmed or not. So the provider needs no thief.

**Fix.** If the call ends before the ordinary deletion is signed, nothing can apply twice. The client then offers the copy again without a limit, for which the call may outlast its timeout by 250 ms and a round trip. A client that first has to read the key's version is always in this case or learns of the kept puts, since a read without them would convict the provider.

**Left open.** An ordinary deletion that was signed with a cached version, and a client that dies or loses the members before that round. Chaining every put to the last record that its client knows would cover honest writers, at 33 bytes a put. No rule covers a thief who signs ahead, because the provider can confirm the deletion and then append that put. Revoking the publisher does.

| Rejected | Reason |
| --- | --- |
| No limit from the start, while the deletion is unsigned | The outbox could then never sign it, so a call could not succeed after a stall |
| Ending the ordinary call before its deadline | A TypeScript signal has no known deadline |

## A deletion behind a blocked store applied twice

The Go client took a result without a state for an unsigned deletion. But a call whose store blocks beyond its timeout also has none, and its deletion is sent when the store recovers. In `TestLongDeletionBehindABlockedStoreAppliesOnce`, the ordinary deletion applied, another client put the key, and the copy without a limit removed that put. The copy now keeps its limit after an unknown outcome, as it did in TypeScript.

## An unsigned deletion removed its client's next put

A put waited for a forced deletion only if that was running or in the outbox. After a call that had signed nothing, the put succeeded at once, and the deletion then replaced it. The client now remembers such keys until a quorum denies holding a deletion. That memory ends with the process.

## One member could stop the clients of earlier releases

A server accepted a cosignature with a minimum read size on a log of entry format 1. Those clients cannot decode a confirmation that has one. The server now ignores it.

## A member without its disk forgot the minimum read size

It now takes the largest claim of its peers before its first cosignature, up to the size of its own log, which by then contains their heads. A faulty peer can so repeat the reads of one moment for each start. The claim is not adopted later, because that peer could then raise it at will.

## Canceled TypeScript puts made others fail

Three calls that the application aborted set the [estimate of the key's timeout](pipelined-writes.md#typescript). Puts with 60 s left then failed as `unavailable` on a healthy cluster: 5 of 571 in a run that aborted a third of the calls. Only an abort with a `TimeoutError` now counts.
