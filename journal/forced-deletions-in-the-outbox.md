# Forced deletions in the outbox

**Problem.** Forcing was the memory of one call, beside the outbox, and was written once in each SDK. It saw one version of the ordinary deletion, and died with the call. Independent, model-run tests found nine bugs with that cause, six of which lost a confirmed write while every node was honest. The simulator never ran the two together.

**Decision.** A forced copy is one more signature of its outbox entry, and the outbox core decides everything about it. Rules 10 to 14 in `internal/client/outbox/doc.go` are the specification. `forcing.go` schedules the rounds, and `forced_copy.go` has the rules of the copy. The wire format is unchanged.

Below, O is an ordinary signature, F the copy, V its version, L its `max_chain_start`, and M the (f+1)th largest version that the members claim.

## Stored fields

| Field of `Record` | Meaning |
| --- | --- |
| `ForcedCopy` (flag 15, then the write after `ChainedVersions`) | The latest F. Earlier ones have the same V and no higher L. Nil once F provably cannot apply |
| `PrecedesForcedCopy` (flag 16) | A later deletion has had a copy. The write keeps its signature, and gets no other version and no new copy |
| `IsForcedOnly` (flag 17) | The entry was created with its copy, and has no O while that can apply |
| `HasForcedCopy` (flag 14, as before) | A copy that the record does not track may apply or have applied, so the write ends `superseded` instead of `failed`. Set by the fourth release, and when a copy is abandoned |

A deletion without a version gets its entry with its first copy. That entry is an ordinary queued record above M, which stays unsigned. Its first copy has L = M + 1. Once a quorum has answered the offer of that copy, a waiting caller signs it again with L = 0, so that it also replaces unchained puts that the provider has kept. If F turns out void, the existing rules take over, so no second kind of record exists.

## Events and effects

| Name | Meaning |
| --- | --- |
| `Config.ForcesDeletions` | The driver runs the rounds. Both SDKs set it |
| `Submit.RemainingTime` | Shortens the 3 s to half of a known timeout, but not below 1 s |
| `Effects.WakesForcing` | Send `PollForcing` |
| `PollForcing{IsResendPaused}` | Gives `Rounds`, and `IsDone` or perhaps `WakeAt` |
| `ForceRound{Deletion, Key, Version, OperationID, Copy}` | One `ForceRequest`. `IsDecided` says when to stop waiting for responses |
| `ForceAnswered{Deletion, Responses, Quorum, VersionSkip}` | Ends every round, also one without a response |
| `Detach.AwaitsForcing` | The call has failed, but its caller can still wait. Its deletions end at a later `Poll` |

`DeletionForced`, `Mutation.RecordForcedDeletion` and package `enforcement` are gone.

## A driver's duties

1. Submit each call at once, in call order. A wait for capacity or for a successor log comes between `Submit` and the first `Poll`.
2. Run `PollForcing` at `WakesForcing` and at `WakeAt`, beside the calls, since a call's request may hang. Report a suspension of the clock first.
3. For each round, follow the directory, ask the members of the outbox's log, and find out whether the key is an online key. After a round without a quorum, try the next scheduled configuration.
4. Commit after `ForceAnswered`. The core offers a copy only after the `Committed` that covers it, so a driver cannot send one too early.
5. End a call at its deadline or at `Close` with a plain `Detach`, and after any other error with `AwaitsForcing`. `RequestFailed` and `SendFinished` do the latter by themselves.

## Errors

| State at the end of the call | Error |
| --- | --- |
| No entry | The cause. Nothing was or will be written |
| An entry, and 2f + 1 members have acknowledged its present copy | `ErrDeletionForced`, which wraps `ErrUnknownOutcome` and the cause |
| Any other pending entry | `ErrUnknownOutcome` and the cause, also after `Close` |
| An unsigned put behind a copy | `ErrDeletionPending` and the cause |
| An unsigned call before a copy | `ErrUnavailable` |
| A signed write before a copy, which needs another version | `ErrConflict` |
| A cancellation of an entry with a copy | `ErrDeletionForced` or `ErrUnknownOutcome`. The entry is unchanged |

## Options and wrong guesses

| Option | Result |
| --- | --- |
| Patch each of the nine bugs in the enforcer | Not tried. It would have needed the entry's versions, state and commits, in two SDKs without shared traces |
| A record of its own kind for a deletion without a version | Rejected on paper. Every rule of the outbox would need a case for it, and a void copy a conversion |
| Withdraw the earlier puts when the copy is recorded | Rejected on paper. After a short stall, puts that had applied would end with `ErrWithdrawn`. They keep their signature instead |
| L = 0 for the first copy of a deletion without a version | Built first. If that copy is stored and reaches no member, and another client writes the key, it is never offered and never void. The key's conditional writes then fail for ever. The model reached that state in seed 192, and a review of the design found it too |
| L = M + 1 first, and L = 0 once the members have seen that | Chosen. It costs a signature, a commit, a round and a second slot at the members |
| No copy without a limit | Rejected. Two unchained puts that the provider has kept would void the deletion of a client that has no version, which [was fixed before](bug-forced-deletion-gaps.md) |
| Give up a copy once 2f + 1 members deny holding it | Rejected. A faulty member may hold it, and it would remove the client's next put |
| Take a member's log for proof of another holder | Built first. That log can end with a proposal that the server abandons. For an offer, `has_operation` is now true until the holder is signed or confirmed. [Doing so for every request lost a write](bug-unconfirmed-put-taken-for-own.md) |
| Sign no higher limit while the copy is acknowledged | Taken from the enforcer. A member acknowledges a void copy until a confirmed head drops it, so the limit never rose during an outage. It now rises once a second |
| Let a backlogged deletion wait for the members before it fails | Built first. With unreachable members, 0 of the last 30 calls of a TypeScript backlog succeeded, against 30 of 30 without it |
| More than 16 deletions at once | Not changed. A slot is held for two or three round trips, every deletion now gets its turn after its call too, and one withheld copy already stops all confirmations. Without the bound, [a short stall forces a whole batch](bug-forcing-amplified-a-stall.md) |

## The model

`TestForcingOutboxMatchesItsModel` runs the core with a publisher's key against four members, of which one may lie and one may lag. The provider goes silent, refuses, forges unconfirmed answers, and applies any signature or copy at any time. There are other writers with chains and forced deletions, cancellations, rotations, failures of the store and the signer, restarts, restored stores, pruning and successor logs. The skip is 12 to 19 versions, so that ordinary writes reach the version of a copy.

It found these bugs in the first version:

| Seed | Bug |
| --- | --- |
| 76, 39751 | The copy of an unregistered signer stayed pending, and blocked the registered key |
| 132 | A pruned copy left its deletion `withdrawn` for ever |
| 384, 1012761 | A limited copy without O was never given up if the holder of its version was pruned, or if a later copy kept its limit from rising |
| 484, 43454 | A restored store failed a put that its original had moved above a copy |
| 2094 | An earlier put that was in flight could get a conflict while it could still apply |
| 21037 | An earlier copy applied after a later conditional deletion |
| 26458 | A put failed because of its own client's copy |

The model's checks were relaxed for these states, each of which is true: `superseded` after another client's write, a later deletion, a rotation or the pruning of a chained version; `failed` for an unregistered signer; `withdrawn` for a write before a copy; and a later write that follows a running deletion over another client's write.

`TestForcedCopyMutantsAreCaught` removes 25 parts of the rules in turn. The scenarios in `forced_test.go` catch all 25, and 2,000 seeds of the model alone catch 18. [The deterministic simulator](simulated-deletions.md) runs this core against the real members and servers.

The final core passes 56,000 further seeds with forcing, and the model without forcing passes 100,000.

## On real processes

An independent checker compared the calls of Go and Node.js clients with the log, in 6 runs with about 20,000 calls, a third of the writes deletions, and 169 forced entries. The faults were lost and delayed requests, refusals, stalls, killed nodes and clients, full disks, revocations and migrations. No operation applied twice, out of order, or after a definite error or a cancellation.

Two runs with a migration reported a receipted write that no log listed. In the one that kept `later-writes.jsonl`, the migration had replayed that write from the members' last heads, which the old servers did not serve. The other was a deletion from the time of its migration, and was not examined.

Deleting 20,000 keys with `delete --file`, on 4 cores shared with a devnet, in alternating runs:

| Client | Seconds | Client's CPU seconds |
| --- | --- | --- |
| 0.4.0 | 13.6, 8.8, 9.0 | 8.3, 6.4, 6.5 |
| This design | 26.0, 8.4, 9.2 | 15.8, 6.5, 6.6 |

Around the first pair the machine was busy: the imports of both clients also took twice as long then.

## Exceptions that remain

| Exception | Argument |
| --- | --- |
| Two unchained writes void a limited copy after its call | The provider could as well drop the first put, apply O with its version, and then apply the second. So [no rule of the members](forced-deletion-applies-once.md) can prevent that record. A client without a caller cannot tell such puts from ones made days later, which it must not delete. Chaining a put to an unconfirmed receipt would cover one honest writer, but not two, nor a thief. It was not built: the put's only valid signature would depend on a write that may be dropped, so a receipted write would have to stay in the queue until it is confirmed |
| A deletion is not forced over a write that its call did not know | The same: that write may be the owner's new registration |
| A copy that has left the client can replace a later write at its limit, or any below V if it has none | No message revokes a signature. Its call has an unknown outcome, so the history is still linearizable |
| A pruned holder stops the limit | That entry may be O, and a higher limit would then delete twice. A repeated call has no sent version, and is forced |
| A successor gets no copy without a caller before a confirmed read | The members show only a version, and the successor may have given a lost version to a later write. A migration applies every acknowledged copy itself |
| A copy without a limit that no member has, after two other writes | Only a tombstone at or above V ends it. Offering it unasked would delete a later write, and forgetting it would expose the client's next put. So it waits for a caller that is about to replace the record anyway |
| A migration supersedes a pending write whose version a later one has passed | The successor has only each key's last record. The holder is an entry of the old log, whose nodes are stopped or convicted. Keeping every holder would put the whole history into the initial state |
| A blocked store forces nothing | An unstored copy is the cause of three of the nine bugs |
| A backup from before the copy can cancel the deletion | It has the same bytes as a store that never forced. It does search the versions that such a copy could hold |
| Entry format 1 | Its clients cannot decode a forced entry. `tallyrod upgrade` ends that |
