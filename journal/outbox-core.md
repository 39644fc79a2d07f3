# The outbox as events and effects

**Decision.** One method takes an event and returns effects. An event only records facts in the writes of a key, and `settleQueue` derives their versions and states.

## Problem

The first outbox had 44 bugs. It renumbered queued writes at each place that resolved one, with that place's own index and version. A copied store had a special case for each way to fail.
The driver held the rules of cancellation, of an inspection's order and of a failed commit, so the model test imitated them, and TypeScript had a second design.

## Design

| Fact of a write | Derived from it |
| --- | --- |
| `KnownVersion`: the highest version that it may replace | A queued write has the version after that and after the previous pending write's. Moving down, moving up and a retry are this one rule |
| `IsQueued`: no server can apply its signature | It may be signed again |
| `IsStopped`: it is never sent again | It is `withdrawn` until its signature is proven invalid |
| `CopyVersions`: what the original of a copied store may have sent | A stopped write has no outcome until their holders are known. The search goes in stored pages, and blocks no later write |
| `HasMissingHolder` | `superseded` instead of `failed` |

A retry now keeps its place in the queue. So a call that times out right after a conflict leaves a pending write above the version that it has seen, where it used to fail.

| Rejected on paper | Reason |
| --- | --- |
| The core starts a call's next request during any event | It would sign for a call whose context has just ended. Each call polls instead |
| One event per holder of an inspection | A foreign holder would stop a write before a later holder shows that it has applied |
| The core derives operation IDs and signatures | Traces would need Ed25519, which is asynchronous in a browser |

## A confirmed write in a successor

"A confirmed write is in every successor" is false. `migrate --without-aggregators` can lose a confirmed deletion, and an outbox that assumed otherwise [once reported it as saved](bug-saved-writes-on-successor.md).
So the owner must state it. Released clients decode the descriptor, so it can gain no field. Its write nonce was at most 2^48, and the bits above now count the preceding logs whose confirmed writes the successor keeps.
Without that statement, or without a confirmation, a receipted write is `pending` again. That is the only backward step, and hiding it would hide a lost revocation that waits for its signing key.

## What stays unknown

If no node retains the entry of a version that a write may hold, the executions in which it applied and did not apply leave the same store and the same responses. `TestBackupFailsNoWriteThatAppliedWithAPrunedVersion` shows the first.
A predecessor hash in each record reaches only one version further back, so it does not end this. The aggregators of a replaced log may retain such an entry, but no route asks them for it.

## Deletions

A conditional deletion that expects a put without space takes that put's version. A tombstone in the put's place would keep the condition exact, but would delete the key even if the deletion were then canceled.

A deletion reserves its key after its first loss. That was [rejected before](bug-distant-typescript-deletion-times-out.md), because any replay would stop the key for 4 s. This reservation delays only puts, starts only when another
write of the key applies, and is not repeated for a minute if it goes unused. [A slow link](bug-distant-deletion-under-background.md) has since been measured.

## Adding pipelined writes

The plan was to sign each queued write with its predecessor's hash, and to let the successors of a stopped write keep their signatures. [That blocks a deletion](pipelined-writes.md).

## Rare failures of the pipelined model

Four of about 75,000 seeds failed.

- **"No outcome."** In the traced seed, a write was receipted and removed from the outbox before its call had collected the result, and then the client restarted. The write had applied, and its outcome belonged to a caller that no longer existed. The model was wrong to require a report, and now excuses a write that was listed with a receipt when a restart ended its call. The first exemption was weaker: it needed no restart, and trusted the core's own `IsDetached`.
- **A conflict with the client's own write.** An unconfirmed receipt of a withdrawn write raises the queue's version, but not the known version of the later writes, so `moveWritesUp` stops those without a caller. Not raising the queue's version corrected seed 131551, but not 146657, where a plain read raises it. A version alone does not tell whose write has it. So the first write now keeps its version if an earlier write of the client may hold the key's, and the response shows the holder. Doing that whenever a write would be stopped is simpler, but a pruned holder would then leave the first write's outcome unknown.
- **`superseded` behind a broken chain.** A write that knew another client's version 4 was chained behind writes that did not. That holder broke their chains and not its own, so its chained version stayed possible until it was pruned. A chain now needs one known version. Deducing the break from the predecessors' states was not built, because a mistake there reports an applied write as failed.

Seeds 0 to 299,999 then passed.
