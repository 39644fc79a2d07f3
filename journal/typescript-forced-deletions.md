# Forced deletions in the TypeScript outbox

**Problem.** An independent, model-run test showed six ways in which the TypeScript SDK's separate enforcer went wrong. Two were its own, and needed no fault. A put that was between the enforcer's check and the outbox applied after a later deletion, in 8 of 44 forced deletions. With a second tab, a transaction that lost a race rolled back the enforcer's marks, and up to 17 puts did.

**Decision.** Port [the Go core's rules](forced-deletions-in-the-outbox.md), file by file, and let its traces bind the port. `forced.ts` only performs rounds. Every fact about a copy now changes inside a transaction, so a rollback undoes all of it or none.

## What the traces do not cover

| Difference from Go | Rule |
| --- | --- |
| A result leaves a transaction only after its commit | The driver needs no commit count. A round that offers a copy cannot precede the commit of that copy |
| Signatures are asynchronous | The event runs again with the signature, so the random skip is drawn before it. A round whose signer fails ends as one without responses |
| A failed commit is undone in memory, but may be stored | A deletion's call now outlasts such a failure. `adoptRecord` gives the stored entry back to its task, which would otherwise create a second one with the same operation ID |
| Several tabs | Each forces every deletion of the store, and the revision lets only one record a copy. A mutation that is repeated under a new operation ID gets a new forcing. A write before a copy is never repeated |
| Calls waited in a mutex for each other's commit | They enter the core at once, so a deletion behind 200 puts is timed from its call |

A tab without the call stops a forced deletion that loses its version, where the calling tab would have raised its limit. The call then ends `unknown_outcome` with `superseded`. That is true, but the application must repeat it. `outbox-model.test.ts` has the expected failure. A tab cannot tell a waiting caller from a closed tab, so each remedy failed on paper:

| Remedy | Problem |
| --- | --- |
| The other tab raises the limit | If the calling tab is closed, the deletion removes writes that followed its call |
| The other tab leaves the write alone | If the calling tab is closed, the write stays pending until another tab opens |
| The calling tab repeats the deletion, as it does a failed put | The first copy may still apply, so one call could delete twice |

## What the port's model found

The model got four members, one of which lies, outages of the servers and longer calls. It also checks that a copy is stored before it is offered, and that some call has reported every applied deletion.

- The first Go draft let a deletion that was shed from a backlog wait for the members. With unreachable members, 0 of the last 30 calls succeeded instead of 30. It now fails at once.
- The first fix of false conflicts stored a conditional write above a gap. Another tab's load closed the gap by inference, and the write applied after a later call.
- [A search was not woken](bug-typescript-search-is-not-woken.md).
- A wrong lead: a copy applied after its deletion had failed. The model's log checked the registration's version, but not its signer.

## One long run

A run of 100,000 seeds was stopped at 48,000, for lack of CPU time: 39,000 with forced deletions, and 2,250 of each other kind. It used `MODEL_FIRST_SEED` from 10,000 on, and a faster stand-in for the test runner. The core changed twice meanwhile, and once more afterwards. No write applied twice, out of order, or after a definite error.

| Report | Seeds | Assessment |
| --- | --- | --- |
| `superseded`, although the holder of its version is retained | 20 | The two similar seeds that were read had a reload and a successor log. One was the known issue of a pruned lower version, and the other fits it. These 20 were not read |
| A condition is ignored on low disks | 8 | The one that was read was rule 7, which moves a conditional deletion down behind a refused put. The model's check does not know that rule |
| A write replaces a later one of another client | 2 | The check was wrong: the members already held the copy, and the write followed its tombstone. It now compares the times of the offer and of that write |
| A confirmed write is `superseded` | 1 | [A bug](bug-typescript-forgets-late-confirmation.md), fixed |
| A receipt is not in the log | 1 | The model's lossy migration had dropped a saved write |

The run did not find that an unsigned record passed for the client's earlier write, because the model's members had no such records. An independent, model-run test did. That test also found that the model excused every conflict of a key with a copy. It now excuses only the writes that precede one.

**Cost.** In four alternating runs on 4 busy cores, the median of sequential puts in Node.js was 37 to 46 ms before and 38 to 49 ms after. Deletions took 35 to 51 and 36 to 48 ms, and 200 concurrent puts of one key 5.0 to 5.6 and 4.9 to 6.2 s. Three runs beside other work were worse for the port twice, by up to 60%. The bundle grew from 69.2 to about 74 KB gzipped, with this round's other fixes. The IndexedDB database has version 4, because an older tab cannot read an entry with a copy.
