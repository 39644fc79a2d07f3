# A deletion applies once, in one of its two forms

The client's side has since [moved into the outbox](forced-deletions-in-the-outbox.md). The transition rule below is unchanged.

**Problem.** The ordinary deletion O could apply, another client could write P above it, and the forced copy F then removed P. F was valid over any lower version, so that it could skip the puts that a provider has kept.

**What no rule can do.** A provider that holds a put X with O's version and an unchained put Y with the next can append O, Y or X, Y. Both leave the same record. So F removes a write above O, or Y defeats F.
Y defeats an unforced deletion too, if the provider just confirms O and then appends Y. An honest client never has X and Y in flight unless Y names X as its predecessor, and a chained Y cannot follow O. But [an unconfirmed receipt of X](bug-forced-deletion-gaps.md) also lets it sign Y.

**Rule.** A chained write signs `chain_depth`, the number of consecutive puts below it that its predecessor pins. F signs `max_chain_start`, below which O has no version.
F may replace a record unless that has F's operation ID, or its version minus its depth exceeds `max_chain_start`. Otherwise every version that O could have is free or pinned to a put.
The rule reads only the replaced record, so evidence, snapshots and pruned logs need nothing new. No rule checks the depth: a signer that lies can only expose its own put, or do what an unchained one does.

| Rejected | Reason |
| --- | --- |
| A limit on the replaced version alone | Two pipelined puts that the provider has kept defeat F once its client has gone |
| The key's last deletion in the record or the trie leaf | A server-set field changes the hash that the next chained write names. A leaf field changes every proof |
| Servers and members look O up in their history | They prune at different times, so they disagree and stall. F would also stay valid for ever |
| Members promise at the query not to cosign O until F applies | The client may die before it signs F, so the promise needs a timeout, and any publisher could stall the log for that long |
| Members cosign nothing between O and F | It leaves the round trip in which F is signed, and overlapping deletions could starve the cosigning |
| Every deletion skips versions | Programs rely on consecutive versions, and both outboxes do |

**The other order.** After F, the outbox could sign O above a later P, because it jumps to the latest version that it knows. It now stops at F's version, and only that version's holder lets it pass.

**Consequences.**

- A call whose ordinary deletion succeeds no longer waits until F is used up.
- Two unchained writes by other clients make F invalid. The deletion then counts as overwritten by them. While its call runs, the client asks the members once a second and signs F again with a higher limit.
- A deletion from the store is forced only while the members show no version that the outbox does not know, since its call may have ended long ago.
- A deletion with a forced copy ends `superseded` instead of `failed` if another write takes its version, unless a response shows the copy.

**Wrong guess.** That the limit could be O's signed version. O moves down when an earlier write of its client is withdrawn, so the limit follows its known version.
