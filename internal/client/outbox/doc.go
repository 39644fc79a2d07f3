// Package outbox is the pure core of a client's writes. It decides which version each mutation gets,
// what is sent in which request, and what a response means.
//
// [Outbox.Handle] is the only method that changes an Outbox: it takes an [Event] and returns [Effects].
// A driver starts a call, and polls it and performs its requests until it is done. Times are offsets on
// any monotonic clock. No result depends on the order of a map, so the corpus in testdata also specifies a port.
// An Outbox is not safe for concurrent use.
//
// An event only records facts in the writes of a key. settleQueue then derives their versions and states.
//
// # Write order
//
//  1. Version. A write's known version is the key's, from a receipt or a read of the last 10 minutes. Its version is one above that or the
//     version of the client's last pending write of the key, whichever is higher. In entry format 1, if the known version is 5 s old, the
//     call stores the write and reads the key again before it sends. The operation ID stays the same if the version changes.
//  2. Conditions. A conditional write is signed only if that rule gives it the expected version plus one. If it expects a version that
//     holds only if a pending write fails, it waits unsigned. Otherwise a new read proves the conflict. So does it if the pending write that
//     a signed one expects has failed or is withdrawn, and the caller still waits.
//  3. Chains. Only the first pending write of a key is sent with its stored signature. The others are queued. In entry format 2, an
//     unconditional one is also sent behind a running request, with a second signature that names the previous write as its predecessor.
//     That applies only if the client's earlier writes hold every version above its known one, so at most one signature of a write applies.
//     Until a confirmed log shows another holder of one of those versions, the write counts as sent. Rule 6 ignores its refusal.
//     Any response that shows the write with one of its chained versions is its receipt, whichever signature the request had.
//     No chain starts behind a write that has another known version, or whose call has ended while the key's latest send has no receipt.
//     A key has up to 256 writes of up to 32 KiB in flight. Each SDK puts them in
//     up to 6 requests, which calls with the same confirmation policy share. Any other call
//     waits unsigned while an earlier call of its key waits, and then first sends the pending writes of that key. Each call has its own
//     timeout and confirmation policy, but one without require ends the confirmation retries of earlier ones.
//  4. Storage. A write is stored before it is sent or reported, and so are the end of its queued state and its failure. A new write that
//     the store refuses is never sent.
//  5. Conflicts. Only a confirmed or saved log proves that another write holds a write's version. That write has then failed, and so have
//     the queued ones whose known version is lower, because a retry could undo another client's revocation. There are two exceptions for an
//     unconditional write: it gets a new version if its caller still waits, and it moves up if it lost to an earlier write of the same client. In entry format 2 the response has the key's latest
//     entry, so the retry needs no read.
//  6. Refusal of one write, or another holder in an unconfirmed response. The client reads the registration and the key under require, as
//     docs/protocol.md says. Unless that proves the outcome, it sends the write to another replica at once. After three refusals it backs off
//     from 250 ms to 8 s. After three with a status below 500 other than 429, the call ends with an unknown outcome, and a write whose
//     entry is pruned is superseded.
//  7. Failure of a request. If a request of several writes is refused, or exceeds 256 KiB and fails in any way, its writes next go in
//     requests of at most half its size. A single write that is refused with 413, and that a read does not show as applied, is withdrawn.
//     So is a put that is refused with 424, if a deletion that the client can sign waits behind it. Each conditional deletion behind the
//     put then moves down, and replaces only a version that it knew or expected, or an earlier write of the client. A write that is signed as the owner is withdrawn after three refusals that end with 403, because an owner policy
//     has replaced its signer. Neither 413 nor 403 withdraws a deletion that the client can sign and force.
//     Resending takes the keys in turn, so one write cannot block those of other keys.
//  8. Withdrawal. A withdrawn write is no longer sent, and becomes failed or receipted when the holder of its version is seen, or failed if
//     its registration has changed first. One that was never sent is failed at once, or after a confirmed read if an earlier client queued
//     it, because the store may be a backup. The unconditional writes queued behind it move down one version, as do those behind a write
//     whose registration has changed; conditional ones fail. A write that has moved waits for a client with its signing key, but fails if
//     that blocks an unconditional write of another signer that is the owner or is registered. To cancel a write, a client withdraws it and
//     then writes the key's current value, or a tombstone, with that version.
//  9. Successor logs. A confirmed write keeps its receipt if the successor's write nonce says that it has the confirmed writes, and is
//     saved with the successor's first saved head. Other unsaved writes become pending again, which is the only backward change of a state.
//     One whose receipt lies under the old log's saved head is saved. A confirmed one is receipted if the successor has a later confirmed
//     one of them. Below any other record it is superseded unless its holder is found, because a migration can lose it. The successor
//     refuses their signatures. Once a confirmed read shows the preceding version, the client signs the write again with the new nonce, and
//     the same version and operation ID. Only a write that had a receipt keeps its origin_generation: the generation for which it was first
//     signed, or 0 without a binding. If that record is another client's and has a later origin, the write is in conflict with it instead.
//     If the successor lacks the version before a write, an unconditional one whose caller waits takes the next version. If only withdrawn
//     writes have the missing versions, the writes behind them move down as in rule 8. Any other waits for it, but is withdrawn after three
//     refusals once a later write of the client is waiting behind it.
//
// # Forced deletions
//
// A deletion that has no confirmed receipt after 3 s, or whose call fails, gets a forced copy for the members. A driver runs [PollForcing] and
// its rounds beside the calls. journal/forced-deletions-in-the-outbox.md has the reasons.
//
//  10. Storage. The copy is one more signature of the deletion's record, and is offered only once that is stored. A deletion without a
//     version gets its record together with its copy, and has no ordinary signature while that copy can apply. Once the members have seen
//     that copy, and if the caller still waits, it is signed again without a limit.
//  11. Duration. A deletion is forced for as long as it is pending or its receipt is unconfirmed, whatever becomes of its call. While an
//     earlier deletion of the key is forced and its caller waits, a later one gets no copy. That wait ends once the members show a version above
//     the limit of the earlier copy and the limit cannot rise, as when that deletion has applied and another write has followed it.
//  12. At most once. All copies of a deletion have one version, until a confirmed log shows that none can apply. The limit passes no version that
//     an ordinary signature may hold, and the ordinary version stays between the two. A conditional deletion's copy has at most its expected version plus one. Without a
//     caller, a copy is signed or offered only directly after 2f+1 members have shown a version that the call knew, or an earlier write of the
//     client. One without a limit is also offered over a tombstone, and while the caller of a later unconditional write waits.
//  13. Order. The commit of a first copy keeps the key's earlier writes from getting another version, and its earlier unsigned calls fail.
//     That of a conditional deletion also stops the pending writes above the expected version, so the log decides which of them has the next one.
//     Later puts and conditional deletions wait unsigned, and no later write is sent, until a confirmed read has ended the copy.
//     A later unconditional deletion is forced meanwhile, with a higher version. So is a conditional one that expects at least the version of the copy's limit.
//  14. Outcome. A deletion with a copy stays pending, and cannot be canceled. A confirmed read ends the copy if it shows the holder of its version,
//     another registration or a successor log. The deletion is superseded if that holder is pruned, or if it has lost its version and the key has
//     reached the limit.
package outbox
