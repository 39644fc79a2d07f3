# A conditional deletion behind its client's refused put was not forced

**Found by** a model-run review of the [forcing in the outbox](forced-deletions-in-the-outbox.md).

**Symptom.** A provider refused a client's put, and then its deletion with the key's current version. The client never asked the members to enforce it.

**Cause.** A condition is evaluated after the client's pending writes, and only the provider's answer resolves those. So the rule waited for an empty queue.

**Fix.** The deletion's copy takes the expected version plus 1, which the first pending put has too, so the log applies at most one of them. The commit of the copy stops the pending writes above the expected version, as a cancellation does. If the provider applies the put first, that gets its receipt and the deletion a conflict. Pending writes up to the expected version stay as they are.

Two kinds of pending write still hold the copy back. One that knows a higher version could apply above the deletion, whose condition is then false for its own client. A deletion that is being forced must not give way to a weaker one.

| Rejected | Reason |
| --- | --- |
| Give the deletion the version after the put | Its condition would then be another one |
| Force only once the put's call has ended | The deletion's call has about the same deadline, so it would have no time left |

**Cost.** After a stall of 3 s, such a deletion can succeed and the put end `withdrawn`, where the put would have succeeded and the deletion failed.

**Tests.** `TestConditionalDeletionIsForcedBehindARefusedPut` and the four after it, whose traces the TypeScript outbox replays.
