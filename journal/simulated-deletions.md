# Forced deletions in the deterministic simulator

**Problem.** The simulator forced deletions with one call that never ended. Publishers, restarts, restored stores and successor logs met the forcing only in the outbox's model, whose members and servers are stand-ins.

**Decision.** The workload `deletions` gives the simulator's writers a driver for the rounds. One to three of them put, delete and cancel one key, with and without conditions, through the real outbox, session, members and servers. The provider refuses them for up to 25 s, delays the members' copies, and applies kept writes and copies later. Clients crash, also between a copy's signature and its commit, and restore old stores. Every second seed has a publisher whose key is rotated. Every third has a migration, through which running calls continue.

| Check | Rule of the outbox |
| --- | --- |
| A copy is stored before it is offered | 10 |
| Without faults, no record outlasts a deletion that may replace it by 9 s | 11 |
| An operation applies once, also across logs, and meets its condition. It neither replaces nor is offered over a write that began after its call | 12 |
| A client's writes apply in the order of their calls | 13 |
| None applies after it has failed, and each has an outcome in the end | 14 |

`deletionMutants` has 11 mutants, at least two for each rule but 13, which has one. Each is caught within 20 seeds.

## What failed first

Random calls alone missed 6 of 12 mutants in 120 seeds. A session rarely lasted 9 s, and the key was rarely left alone for that long. Six schedules of one deletion each now take two seeds in nine. The mutant that lets earlier writes be signed again is left to the model.

## What is still a stand-in

| Part | In the simulator |
| --- | --- |
| The registration | The trie has one leaf, so each node derives the registration from the size of its log. It is never deleted, so no revocation is forced, and the owner repeats no voided deletion |
| The migration | It takes the record of the largest last head, and applies the first valid copy that a member holds. The planner does not run, and there is one successor |
| The provider | It has one valid log. Forks and forged answers beside a writer's forcing are only in the model |
| The client | Its store and its signer never fail, and it has one key |

## Failing seeds

Of 20,000 seeds from 5000000 on, 10 fail. None shows a write that applied twice, out of order or after an error. They are not traced to a cause, so each may be a fault of the outbox or of the check.

| Check | Seeds | What the traces that were read show |
| --- | --- | --- |
| A client drops a pending write whose version no other client holds | 5004680, 5005767, 5010009, 5010097, 5012936, 5017079, 5017658 | In the first two, a chain of pending writes had outlasted its calls, and its first write failed. A new call of the same client took the second write's version, and that write ended `failed` too |
| A record outlasts a running deletion by 9 s | 5007793, 5013735 | In the first, the client had several overlapping calls of the key, conditional and not, which all timed out |
| A client of the successor keeps a pending write or an uncovered attestation | 5015522 | Not read |
