# Forced deletions

**Problem.** A provider that refused one revocation kept serving the stolen key as confirmed, and every epoch was `consistent`. That cannot be convicted, because a partitioned honest provider signs the same things. So the members withhold their cosignatures instead.

| Question | Choice | Rejected |
| --- | --- | --- |
| How it beats kept puts | It skips a random number of versions | A version that the server assigns: the provider could replay the deletion over a later put, and apply a put that was signed ahead. A fixed skip: its successor can be signed ahead |
| How a history stays complete | The server adds the replaced version to the record | No field: a provider could show the deletion as the holder of a version that a put really had, and the client would write that put again |
| How it shows its kind | A flag | A version that is a multiple of 2^20, which needs no encoding. An ordinary conditional deletion at such a version would ignore its condition |
| How it reaches the servers | In cosign responses, so whoever gets cosignatures gets it. Probes wake an idle server | A push route, whose loss alone would stop an honest provider |
| When the member stops cosigning | After a flat 5 s | Counting only time without a backlog. A member that is 5 s behind confirms nothing useful, and the provider controls the backlog |
| When it accuses | After 5 s in which the log grew and the replay kept up | After a flat 5 s. In the simulator, servers that reach the ledger but no member were then `write_withheld` (mutant "outage counts as withholding", seed 3) |
| Which heads it cosigns afterwards | All, once its log has the deletion | Only heads with the deletion. If more than a window of entries precedes it, the checkpoint can never advance |
| Which keys | Any with a record | Only live ones. If the ordinary deletion wins, a delayed forced request must be used up, or it could remove a later put |
| Rates | A slot is held for 4 s, per source | Token buckets beside the slots, which add state and bound nothing more. One pool for all sources, which a faulty peer could fill |
| The fourth reason | `log_withheld` without a checkpoint, which no honest member had sent | A fourth value, with which one faulty member could make the contract's state undecodable for released clients |
| The SDK | A wrapper around the outbox's call | Replacing the pending write in the outbox, which orders later puts for free, but breaks its rule of consecutive versions in two SDKs |

**Wrong guesses.**

- That the outboxes needed no change. Every pending write with a skipped version stayed pending, in 11 of 60 simulated runs, because only the holder's own version counted as taken.
- That suspension was enough for reads. When the censorship ended, the first read returned the deleted record as confirmed: its tick preceded the deletion under one cosigned head. A server now refuses such calls. Stopping a dishonest one needs a minimum view size in each cosignature.
- That the store needed only its links changed. Its record cache dropped the two new fields, and every read of the tombstone was rejected.
- That gossip was needed for the verdict. Without it, no seed lacked one, probably because a member that lacks the deletion reports `commitment_missing` once its peers are overdue. It is needed after lost disks.
- That the reason could be checked last. Members stop at different heads, so those beyond the commitment reported `commitment_missing` first.
- That the checker only had to allow a gap. After a real outage, a put that its client's forced deletion had ended reported a conflict at a skipped version, which the checker took for a version that existed.
- That a copied store explained a client that never finished after a flood of 46 s, which was then cut to 15 s. In seed 71, the simulated server failed a whole request if one large write had no holder, so a chain behind a conflict never saw that conflict. A real server refuses only that write. With the model corrected, 200 seeds pass with the full flood.

**Later changes.** Both copies could apply, until the rule in [A deletion applies once](forced-deletion-applies-once.md). Cosignatures have gained a [minimum read size](minimum-read-size.md).

**Cost.** An outbox on a copied store searches consecutive versions, and so needs one read for each forced deletion of its key.

**Measured.** `tallyrod simulate scenarios/cheats/censor_write.yaml`, one run on 8 shared cores with blocks of 200 ms: the `unverified` verdict was final 18.5 s after the deletion started.
