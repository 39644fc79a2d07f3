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
3. For each round, follow the directory, find out whether the key is an online key, and ask the members of the outbox's log. After a round without a quorum, try the next scheduled configuration.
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
